#!/usr/bin/env python3
"""Prints a trace for `spate bench replay --closed-loop` whose shape no built-in workload has."""

import argparse
import itertools
import json
import random

RANDOM = random.Random(1)
SHARED_FILE_COUNT = 5000


def create_operation(op, path, expect="OK", **fields):
    return {"op": op, "path": path, **fields} | ({"expect": expect} if expect else {})


def draw_shared_file(root):
    return f"{root}/shared/file-{RANDOM.randrange(SHARED_FILE_COUNT)}"


def generate_deep_trees(root, home, name):
    """New chains of 1 to 30 directories."""
    directory = f"{home}/{name}" + "/level" * RANDOM.randrange(30)
    yield create_operation("mkdirs", directory)
    yield create_operation("create", f"{directory}/file")
    yield create_operation("stat", f"{directory}/file")


def generate_existing_mkdirs(root, home, name):
    """An object store's layout: mkdirs of a hashed directory, which mostly exists, per create."""
    digest = f"{RANDOM.getrandbits(256):064x}"
    directory = f"{root}/objects/{digest[0]}/{digest[1:3]}"
    yield create_operation("mkdirs", directory)
    yield create_operation("create", f"{directory}/{digest}")


def generate_moved_trees(root, home, name):
    """Reads below a directory that was just renamed, and then its recursive deletion."""
    source, destination = f"{home}/{name}", f"{root}/output/{name}"
    yield create_operation("mkdirs", f"{source}/part")
    for index in range(4):
        yield create_operation("create", f"{source}/part/{index}")
    yield create_operation("rename", source, destination=destination)
    for index in range(4):
        yield create_operation("stat", f"{destination}/part/{index}")
    yield create_operation("list", f"{destination}/part", expect_count=4)
    yield create_operation("delete", destination, recursive=True)


def generate_spool(root, home, name):
    """Every file passes through the same two directories."""
    yield create_operation("create", f"{root}/shared/{name}")
    yield create_operation("rename", f"{root}/shared/{name}", destination=f"{root}/output/{name}")
    yield create_operation("stat", f"{root}/output/{name}")
    yield create_operation("delete", f"{root}/output/{name}")


def generate_changing_listing(root, home, name):
    """Listings of a large directory that changes all the time."""
    yield create_operation("create", f"{root}/shared/{name}")
    if RANDOM.randrange(50) == 0:
        yield create_operation("list", f"{root}/shared")
    yield create_operation("stat", draw_shared_file(root))
    yield create_operation("delete", f"{root}/shared/{name}")


def generate_lock_file(root, home, name):
    """All workers race for one name."""
    for op in ("create", "stat", "delete"):
        yield create_operation(op, f"{root}/output/lock", expect=None)


def generate_ancestor_chmod(root, home, name):
    """One operation in 1,000 changes the directory above all the others."""
    if RANDOM.randrange(333) == 0:
        yield create_operation("setattr", root, mode=RANDOM.choice((0o755, 0o775)))
    yield create_operation("create", f"{home}/{name}")
    yield create_operation("stat", f"{home}/{name}")
    yield create_operation("stat", draw_shared_file(root))


def generate_missing_paths(root, home, name):
    """A search path: stats below directories that do not exist."""
    yield create_operation("stat", f"{home}/{name}/lib/python/module.py", expect="NOT_FOUND")


def generate_empty_directories(root, home, name):
    """Directories that live for three operations."""
    yield create_operation("mkdir", f"{home}/{name}")
    yield create_operation("list", f"{home}/{name}", expect_count=0)
    yield create_operation("delete", f"{home}/{name}")


SHAPES = {
    "deep-trees": generate_deep_trees,
    "existing-mkdirs": generate_existing_mkdirs,
    "moved-trees": generate_moved_trees,
    "spool": generate_spool,
    "changing-listing": generate_changing_listing,
    "lock-file": generate_lock_file,
    "ancestor-chmod": generate_ancestor_chmod,
    "missing-paths": generate_missing_paths,
    "empty-directories": generate_empty_directories,
}


def repeat_task(generate_task, root, worker):
    for index in itertools.count():
        yield from generate_task(root, f"{root}/home/{worker}", f"task-{worker}-{index}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--operations", type=int, default=300_000)
    arguments = parser.parse_args()
    root = f"/trace-{arguments.shape}"
    workers = range(arguments.workers)
    directories = ["shared", "output"] + [f"home/{worker}" for worker in workers]
    setup = [create_operation("mkdirs", f"{root}/{directory}") for directory in directories]
    for index in range(SHARED_FILE_COUNT):
        setup.append(create_operation("create", f"{root}/shared/file-{index}"))
    for operation in setup:
        print(json.dumps({"phase": "setup", "worker": 0, **operation}))
    streams = [repeat_task(SHAPES[arguments.shape], root, worker) for worker in workers]
    for worker in itertools.islice(itertools.cycle(workers), arguments.operations):
        print(json.dumps({"time_us": 0, "worker": worker, **next(streams[worker])}))


if __name__ == "__main__":
    main()
