#!/usr/bin/env python3
"""Runs a series of bursts on separate machines and merges their reports. See docs/benchmarking.md.

Every machine runs the same schedule by its own wall clock, so the script needs no connection between them.
Each build has one store for the whole series. Each run gets new coordinators, invokers and namenodes.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import tarfile
import time
import tomllib
from pathlib import Path

RUN_DEFAULTS = {
    "workload": "pipeline",
    "profile": "3000:5s,3000-250000:30s,250000:30s",
    "workers": 40000,
    "options": "--fault-interval 10s",
    "settings": [],
    "start_seconds": 25,
    "warmup_seconds": 20,
    "drain_seconds": 6,
    "repeats": 1,
}
FIRST_START_SECONDS = 15
STOP_SECONDS = 3
FIRST_PORT = 7000
ECHO_PORT = 6990
ECHO_SERVER_COUNT = 3


def read_series(file):
    """Returns the series with its runs in order of execution: the repeats of different runs alternate."""
    series = tomllib.loads(Path(file).read_text(encoding="utf-8-sig"))
    runs = [RUN_DEFAULTS | series.get("defaults", {}) | run for run in series["runs"]]
    series["runs"] = [
        run | {"name": f"{run['name']}-{index + 1}"}
        for index in range(max(run["repeats"] for run in runs))
        for run in runs
        if index < run["repeats"]
    ]
    return series


def compute_load_seconds(run):
    segments = re.findall(r":(\d+)([sm])(?:,|$)", run["profile"])
    return sum(int(count) * (60 if unit == "m" else 1) for count, unit in segments)


def compute_run_seconds(run):
    return sum(run[f"{phase}_seconds"] for phase in ("start", "warmup", "drain")) + compute_load_seconds(run) + STOP_SECONDS


def format_settings(settings):
    return [f"--set={setting}" for setting in settings]


def prepare_series(arguments):
    series = read_series(arguments.series)
    arguments.directory.mkdir(parents=True)
    shutil.copy(arguments.series, arguments.directory / "series.toml")
    for index, (name, build) in enumerate(series["builds"].items()):
        home = arguments.directory / name
        shutil.copytree(Path(build["checkout"], "bin"), home / "bin")
        shutil.copytree(Path(build["checkout"], "cli/target/lib"), home / "lib")
        hosts = [f"--{role}={','.join(series['hosts'][role])}" for role in ("stores", "coordinators", "invokers")]
        subprocess.run(
            [home / "bin/spate", "cluster", "init", f"--dir={home / 'config'}", f"--base-port={FIRST_PORT + 1000 * index}"]
            + hosts
            + format_settings(build.get("settings", [])),
            check=True,
            stdout=subprocess.DEVNULL,
        )
    print(f"The series takes {FIRST_START_SECONDS + sum(map(compute_run_seconds, series['runs']))} s.")


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def kill_process_tree(pid):
    """Stops the process before it reads its children, so that it cannot start another."""
    try:
        os.kill(pid, signal.SIGSTOP)
        children = [file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children")]
    except (ProcessLookupError, FileNotFoundError):
        children = []
    for child_pid in " ".join(children).split():
        kill_process_tree(int(child_pid))
    try:
        os.kill(pid, signal.SIGKILL)
    except ProcessLookupError:
        pass


class Machine:
    """One machine's processes in a series."""

    def __init__(self, arguments):
        self.arguments = arguments
        self.series = read_series(arguments.directory / "series.toml")
        self.indexes = {
            role: hosts.index(arguments.host) for role, hosts in self.series["hosts"].items() if arguments.host in hosts
        }
        self.processes = []

    def start_spate(self, build, log_file, *command, config="cluster", java_options=""):
        home = self.arguments.directory.resolve() / build
        environment = {"SPATE_CONFIG": str(home / f"config/{config}.properties"), "SPATE_JAVA_OPTIONS": java_options}
        log_file.parent.mkdir(parents=True, exist_ok=True)
        with log_file.open("a") as log:
            process = subprocess.Popen([home / "bin/spate", *command], stdout=log, stderr=log, env=os.environ | environment)
        self.processes.append(process)
        return process

    def kill_processes(self, retained_count):
        while len(self.processes) > retained_count:
            process = self.processes.pop()
            if process.poll() is None:
                kill_process_tree(process.pid)
                process.wait()

    def run_series(self):
        output, data = self.arguments.output, self.arguments.data
        if "stores" in self.indexes:
            for index, (name, build) in enumerate(self.series["builds"].items()):
                address = f"{self.arguments.host}:{FIRST_PORT + 1000 * index}"
                command = ["store", "run", f"--address={address}", f"--dir={data / name}"]
                self.start_spate(name, output / f"store-{name}.log", *command, java_options=build.get("store_java_options", ""))
        if self.indexes.get("invokers", ECHO_SERVER_COUNT) < ECHO_SERVER_COUNT:
            command = ["bench", "probe", "echo-server", f"{self.arguments.host}:{ECHO_PORT}"]
            self.start_spate(self.series["runs"][0]["build"], output / "echo.log", *command)
        load_time = self.arguments.start_at + FIRST_START_SECONDS
        for run in self.series["runs"]:
            self.run_burst(run, load_time + run["start_seconds"] + run["warmup_seconds"])
            load_time += compute_run_seconds(run)
            sleep_until(load_time)

    def run_burst(self, run, load_time):
        retained_count = len(self.processes)
        directory = self.arguments.data / "runs" / run["name"]
        directory.mkdir(parents=True)
        for role, options in (("coordinator", []), ("invoker", [f"--dir={directory / 'invoker'}"])):
            if role + "s" in self.indexes:
                options += [f"--index={self.indexes[role + 's']}", *format_settings(run["settings"])]
                self.start_spate(run["build"], directory / f"{role}.log", role, *options)
        generator = self.start_generator(run, directory, load_time) if "generators" in self.indexes else None
        end_time = load_time + compute_load_seconds(run) + run["drain_seconds"]
        sleep_until(end_time)
        if generator:
            # A generator that is still running counts its remaining operations as unfinished.
            generator.terminate()
        sleep_until(end_time + STOP_SECONDS - 0.5)
        self.kill_processes(retained_count)
        with tarfile.open(self.arguments.output / f"{run['name']}.tar.gz", "w:gz", compresslevel=3) as archive:
            archive.add(directory, f"{run['name']}/{self.arguments.host}")

    def start_generator(self, run, directory, load_time):
        index = self.indexes["generators"]
        generator = self.start_spate(
            run["build"],
            directory / "generator.log",
            *["bench", "run", *shlex.split(run["workload"]), *shlex.split(run["options"]), "--threads=1"],
            *[f"--profile={run['profile']}", f"--workers={run['workers']}", f"--warmup={run['warmup_seconds']}s"],
            *[f"--shard={index}/{len(self.series['hosts']['generators'])}", f"--start-at={load_time}"],
            f"--report={directory / 'shard.json'}",
            config="client",
            java_options="-Xms3g -Xmx8g",
        )
        if index == 0:
            # The probe's JVM starts and warms up for about 3 s.
            sleep_until(load_time - 3)
            servers = [f"{host}:{ECHO_PORT}" for host in self.series["hosts"]["invokers"][:ECHO_SERVER_COUNT]]
            options = ["--rate=100", f"--duration={compute_load_seconds(run)}s", f"--report={directory / 'probe.json'}"]
            self.start_spate(run["build"], directory / "probe.log", "bench", "probe", "round-trip", *servers, *options)
        return generator


def run_series(arguments):
    arguments.output.mkdir(parents=True, exist_ok=True)
    machine = Machine(arguments)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        machine.run_series()
    finally:
        machine.kill_processes(0)


def merge_run(arguments, series, run):
    """Writes the run's report, with the probe's figures, and returns its row of the table."""
    directory = arguments.results / run["name"]
    shard_files = sorted(directory.glob("*/shard.json"))
    if len(shard_files) != len(series["hosts"]["generators"]):
        return f"{len(shard_files)} of {len(series['hosts']['generators'])} generators wrote a report"
    report_file = arguments.results / f"{run['name']}.json"
    with (arguments.results / f"{run['name']}.txt").open("w") as summary:
        command = [arguments.directory / run["build"] / "bin/spate", "bench", "merge", f"--report={report_file}"]
        subprocess.run(command + shard_files, stdout=summary, check=False)
    report = json.loads(report_file.read_text())
    probe_text = "-"
    for probe_file in directory.glob("*/probe.json"):
        probe = json.loads(probe_file.read_text())
        figures = {"p50_ms": probe["reads"]["p50_ms"], "worst_window_p99_ms": probe["worst_window_read_p99_ms"]}
        report["conditions"]["round_trip_probe"] = figures
        report_file.write_text(json.dumps(report).replace(": Infinity", ": 1E+999"))
        probe_text = "{:.1f} / {:.1f}".format(*figures.values())
    fleet = report["fleet"] or {}
    return " | ".join(
        [
            f"{report['worst_window_read_p99_ms']:.0f} / {report['worst_window_write_p99_ms']:.0f}",
            f"{report['reads']['p50_ms']:.1f} / {report['writes']['p50_ms']:.1f}",
            f"{report['longest_stall_ms']:.0f}",
            f"{report['wrong_answer_count']} / {report['unfinished_count']}",
            f"{report['server_cpu_us_per_operation'] or 0:.0f}",
            f"{fleet.get('max_instance_count')} / {fleet.get('ratio_to_ideal')}",
            probe_text,
        ]
    )


def merge_series(arguments):
    series = read_series(arguments.directory / "series.toml")
    for output in arguments.outputs:
        for archive in output.rglob("*.tar.gz"):
            shutil.unpack_archive(archive, arguments.results, filter="data")
    print("| Run | Worst-window p99, ms | p50, ms | Longest, ms | Wrong / unfinished | CPU, µs | Instances / of ideal | Probe p50 / p99, ms |")
    print("|---" * 8 + "|")
    for run in series["runs"]:
        print(f"| {run['name']} | {merge_run(arguments, series, run)} |")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def add_command(name, function, description):
        command = commands.add_parser(name, help=description)
        command.set_defaults(function=function)
        command.add_argument("directory", type=Path, help="holds the builds and their configuration")
        return command

    prepare = add_command("prepare", prepare_series, "create the directory that every machine needs")
    prepare.add_argument("series", help="the TOML file that describes the series")
    run = add_command("run", run_series, "run this machine's part")
    run.add_argument("--host", required=True, help="this machine's name in the series")
    run.add_argument("--start-at", required=True, type=int, help="seconds since the epoch; the same on all machines")
    run.add_argument("--data", required=True, type=Path, help="a new directory for the stores")
    run.add_argument("--output", required=True, type=Path, help="receives logs and reports")
    merge = add_command("merge", merge_series, "write one report for each run, and print a table")
    merge.add_argument("outputs", nargs="+", type=Path, help="copies of the machines' output directories")
    merge.add_argument("--results", required=True, type=Path, help="receives the reports and the unpacked logs")
    return parser.parse_args()


if __name__ == "__main__":
    parsed = parse_arguments()
    parsed.function(parsed)
