# The tools' class path

The manifest of `spate.jar` named the load generator, the chaos controller and the simulator, so every server had them on its class
path. The namespace generators and `VirtualTimeLoop` were in `protocol`, and therefore in the Hadoop jar.

| Option | Result |
|---|---|
| A `tools` module above `cli`, with its own main class | Not built. `-pl cli -am package` would leave stale tools behind without an error. |
| A child class loader for the tools | Not built. It is more code than a `case` in `bin/spate`. |
| `cli` depends on the tools with scope `provided`, and they are copied to `lib/tools` | Chosen. The manifest omits them, and the build command is unchanged. `ModuleBoundaryTest` forbids `cli` to use them. |

`VirtualTimeLoop` cannot be a tool, because the namenode's warm-up runs on it. It has its own module, which the client uses only in tests.
`store-client` and `virtual-time` keep their Java packages, because `PartitionLoader` needs package access to `StoreAdmin` and no jar is a
Java module. A namenode process still starts from `spate.jar`, whose manifest names the storage engines for the other roles.

The training run used the load generator. `TrainingWorkload` runs a similar mix through the client API. The start of an instance with
the resulting AOT cache was not compared with the earlier one.
