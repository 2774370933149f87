#!/usr/bin/env python3
"""Runs a long burst with cold entries and faults on a new local cluster, and prints its memory each minute.

The store's table files are evicted from the page cache every second, as if they were much larger than the memory.
"""

import argparse
import os
import subprocess
import time
from collections import defaultdict
from pathlib import Path

SPATE = Path(__file__).resolve().parent.parent / "bin/spate"
# An argument that identifies each role.
ROLES = {"store": "store", "coordinator": "coordinator", "namenode": "io.spatefs.namenode.NamenodeMain"}
MIB = 1 << 20


def run_spate(*arguments):
    subprocess.run([SPATE, *arguments], check=True, stdout=subprocess.DEVNULL)


def evict_table_files(directory):
    """Returns the bytes of the table files. A snapshot's hard links count once."""
    sizes = {}
    for parent, _, names in os.walk(directory):
        for name in (name for name in names if name.endswith(".sst")):
            try:
                with open(os.path.join(parent, name), "rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    status = os.fstat(file.fileno())
                    sizes[status.st_ino] = status.st_size
            except FileNotFoundError:
                pass
    return sum(sizes.values())


def read_resident_mib(directory):
    """Returns the resident memory of each role's processes whose command line names directory."""
    resident_mib = defaultdict(list)
    for process in Path("/proc").glob("[0-9]*"):
        try:
            command = (process / "cmdline").read_text(errors="replace")
            rollup = (process / "smaps_rollup").read_text() if str(directory) in command else ""
        except OSError:
            continue
        role = next((role for role, argument in ROLES.items() if argument in command.split("\0")), None)
        # The proportional size divides the pages that the processes share.
        sizes = [int(line.split()[1]) >> 10 for line in rollup.splitlines() if line.startswith("Pss:")]
        resident_mib[role] += sizes
    return resident_mib


def monitor_load(load, directory):
    print("| Minute | Table files, MiB | " + " | ".join(f"Largest {role}, MiB" for role in ROLES) + " |")
    print("|---" * (2 + len(ROLES)) + "|")
    start_seconds = time.monotonic()
    minute = 0
    while load.poll() is None:
        table_bytes = evict_table_files(directory)
        if time.monotonic() - start_seconds >= 60 * minute:
            resident_mib = read_resident_mib(directory)
            cells = [minute, table_bytes // MIB, *(max(resident_mib[role], default="-") for role in ROLES)]
            print("| " + " | ".join(map(str, cells)) + " |", flush=True)
            minute += 1
        time.sleep(1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="a new directory for the cluster and report.json")
    parser.add_argument("--files", type=int, default=100_000_000, help="imported files")
    parser.add_argument("--rate", type=int, default=50_000, help="operations per second")
    parser.add_argument("--minutes", type=int, default=60)
    parser.add_argument("cluster_options", nargs="*", help="for spate cluster up, after --")
    arguments = parser.parse_intermixed_args()
    directory = arguments.directory.resolve()
    directory.mkdir()
    namespace = f"files={arguments.files}"
    try:
        run_spate("cluster", "up", f"--dir={directory}", "--store-only", *arguments.cluster_options)
        run_spate("import", "--bulk", f"--synthetic={namespace}", "/archive", f"--config={directory / 'cluster.properties'}")
        run_spate("cluster", "up", f"--dir={directory}")
        command = ["bench", "run", "pipeline", f"--config={directory / 'client.properties'}", f"--report={directory / 'report.json'}"]
        command += [f"--profile=1000-{arguments.rate}:1m,{arguments.rate}:{arguments.minutes}m", "--fault-interval=10s", "--quiet"]
        with subprocess.Popen([SPATE, *command, "--cold-fraction=0.1", f"--cold-namespace={namespace}"]) as load:
            monitor_load(load, directory)
        raise SystemExit(load.returncode)
    finally:
        run_spate("cluster", "down", f"--dir={directory}")


if __name__ == "__main__":
    main()
