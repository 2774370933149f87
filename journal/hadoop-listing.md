# Keeping Hadoop listings within 1.2× of the Java client

**Problem.** Stat, create and rename were within 1.15× from the start. Listings were not: each entry needs
a `Path`, whose constructor escapes and parses the whole path.

| CPU per entry | ns |
|---|---|
| `new Path(scheme, authority, path)` | 616 |
| `new Path(URI.create(prefix + name))` | 251 |
| `new Path(base.resolve(name))` | 228 |
| A regular expression that tests whether a name needs escapes | 181 |

| Version (single runs, busy machine) | 100 entries | 1,000,000 |
|---|---|---|
| The constructor | 1.32× | 1.43× (Java client: 3.5 s) |
| `resolve`, guarded by the regular expression | 1.22× | 2.21× (0.9 s) |
| A character loop, and pages converted on other threads | 1.19× | 0.77× (1.1 s) |

The guard took back almost half of what `resolve` saved. The first ratio for a million entries was
misleading, because the Java client's own listing was slow in that run. Conversion on other threads
affects only listings of several pages, and saves latency, not CPU. A lazily built `Path` was rejected:
every real caller asks for it.

Hadoop's globber rebuilds each child from its name and so takes `t08:15` for a URI; the adapter expands
globs itself.
