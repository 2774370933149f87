#!/usr/bin/env python3
"""Times backups and restores at two sizes on this machine, and extrapolates to 2 billion files.

The larger size has ten times the files of the smaller. Before each command the bytes that it reads
are evicted from the page cache; inodes and directories stay cached. TMPDIR needs room for the
larger size twice.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import os
import pathlib
import resource
import shutil
import statistics
import subprocess
import tempfile
import time

FILES_PER_DIRECTORY = 100
TARGET_FILE_COUNT = 2_000_000_000


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000, help="the smaller size")
    parser.add_argument("--file-bytes", type=int, default=8000)
    parser.add_argument("--shares", type=int, default=1, help="concurrent processes per command")
    parser.add_argument("--threads", type=int, default=32, help="per share")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each backup of blobs")
    parser.add_argument("--verify-every", type=int, default=30, help="1 omits that row")
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--spate", default=pathlib.Path(__file__).resolve().parents[1] / "bin/spate")
    return parser.parse_args()


def create_directory(directory, file_bytes):
    directory.mkdir(parents=True)
    for index in range(FILES_PER_DIRECTORY):
        (directory / str(index)).write_bytes(os.urandom(file_bytes))


def evict_directory(listing):
    directory, _, names = listing
    for name in names:
        descriptor = os.open(os.path.join(directory, name), os.O_RDONLY)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(descriptor)


class SizeRun:
    """Measures one size. `samples` maps a row's name to its (wall, CPU) seconds."""

    def __init__(self, arguments, file_count, root, pool):
        self.arguments = arguments
        self.file_count = file_count
        self.root = root
        self.pool = pool
        self.backup = root / "backup"
        self.cluster = root / "cluster"
        self.samples = collections.defaultdict(list)

    def start_spate(self, *words):
        environment = {**os.environ, "SPATE_CONFIG": str(self.cluster / "client.properties")}
        return subprocess.Popen(map(str, [self.arguments.spate, *words]), env=environment)

    def run_spate(self, *commands):
        processes = [self.start_spate(*words) for words in commands]
        if any([process.wait() for process in processes]):
            raise SystemExit(f"failed: {commands}")

    @contextlib.contextmanager
    def start_store(self):
        options = ["--store-only", "--base-port", self.arguments.base_port]
        try:
            self.run_spate(["cluster", "up", "--dir", self.cluster, *options])
            yield
        finally:
            self.run_spate(["cluster", "down", "--dir", self.cluster])
            shutil.rmtree(self.cluster)

    def time_command(self, name, input_directory, *words):
        subprocess.run(["sync", "-f", self.root], check=True)
        list(self.pool.map(evict_directory, os.walk(input_directory), chunksize=16))
        count = self.arguments.shares
        shares = [[f"--shard={index}/{count}"] for index in range(count)] if count > 1 else [[]]
        command = [*words, "--threads", self.arguments.threads, self.backup]
        print(f"== {name}, {self.file_count:,} files", flush=True)
        start_cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        start = time.monotonic()
        self.run_spate(*[command + share for share in shares])
        cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu
        self.samples[name].append((time.monotonic() - start, cpu))

    def measure_all(self):
        tree = self.root / "tree"
        directories = [tree / str(index) for index in range(self.file_count // FILES_PER_DIRECTORY)]
        sizes = [self.arguments.file_bytes] * len(directories)
        list(self.pool.map(create_directory, directories, sizes, chunksize=16))
        with self.start_store():
            self.run_spate(["import", "--bulk", "--tree", tree, "/data"])
            self.time_command("first backup, adopted", tree, "backup")
        shutil.rmtree(tree)
        with self.start_store():
            # This turns the adopted files into blobs.
            self.time_command("restore, adopted", self.backup, "restore")
            for _ in range(self.arguments.repeats):
                shutil.rmtree(self.backup)
                self.time_command("first backup", self.cluster / "content", "backup")
                self.time_command("repeated backup", self.backup, "backup")
                self.time_command("repeated, --keep=1", self.backup, "backup", "--keep=1")
                if self.arguments.verify_every > 1:
                    option = f"--verify-every={self.arguments.verify_every}"
                    self.time_command(f"repeated, {option}", self.backup, "backup", option)
        with self.start_store():
            self.time_command("restore", self.backup, "restore")
            self.run_spate(["fsck", "--checksums"])


def compute_cost(small, large, name, column):
    """Returns the seconds per additional file, from the medians of a column of the samples."""
    low, high = (
        statistics.median(sample[column] for sample in run.samples[name]) for run in (small, large)
    )
    return (high - low) / (large.file_count - small.file_count)


def print_table(small, large):
    print(f"| | {small.file_count:,} files, s | {large.file_count:,} files, s ", end="")
    print("| Per file | CPU per file | 2 billion files |\n" + "|---" * 6 + "|")
    for name in small.samples:
        cells = [", ".join(f"{wall:.1f}" for wall, _ in run.samples[name]) for run in (small, large)]
        wall, cpu = (compute_cost(small, large, name, column) for column in (0, 1))
        cells += [f"{wall * 1e6:.1f} µs", f"{cpu * 1e6:.0f} µs"]
        print("|", " | ".join([name, *cells, f"{wall * TARGET_FILE_COUNT / 3600:.1f} h"]), "|")


def main():
    arguments = parse_arguments()
    runs = []
    with concurrent.futures.ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for file_count in (arguments.files, 10 * arguments.files):
            with tempfile.TemporaryDirectory() as root:
                runs.append(SizeRun(arguments, file_count, pathlib.Path(root), pool))
                runs[-1].measure_all()
    print_table(*runs)


if __name__ == "__main__":
    main()
