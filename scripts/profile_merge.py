#!/usr/bin/env python3
"""Runs `kumo bench merge` on this machine, samples /proc meanwhile, and prints where the time went. Linux only.

    scripts/profile_merge.py OUTPUT_DIRECTORY target/release/kumo --links field

Further arguments go to the benchmark. docs/benchmarks.md defines the output.
"""

import argparse
import contextlib
import csv
import json
import math
import os
import random
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

MEAN_SAMPLE_INTERVAL_SECONDS = 0.7
SERIES_ROW_COUNT = 25
PROGRESS_COLUMNS = ["uploaded_bytes", "downloaded_bytes", "confirmed_operations"]
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


class ThreadSample(NamedTuple):
    name: str
    state: str
    cpu_seconds: float
    queue_seconds: float
    wait_channel: str


Key = TypeVar("Key")


class Totals(dict[Key, float]):
    """Sums by key. A missing key has the sum 0."""

    def __missing__(self, key: Key) -> float:
        return 0.0

    def add_values(self, values: Mapping[Key, float]) -> None:
        for key, value in values.items():
            self[key] += value

    def compute_sum(self) -> float:
        return sum(self.values())

    def list_largest(self, count: int) -> list[tuple[Key, float]]:
        return sorted(self.items(), key=lambda item: -item[1])[:count]


ProcessSample = tuple[float, dict[str, ThreadSample], int]
MachineSample = tuple[float, dict[str, int]]
Sample = TypeVar("Sample", ProcessSample, MachineSample)
Usage = Totals[tuple[str, str]]
Node = dict[str, Any]


class Samples(NamedTuple):
    machine: list[MachineSample]
    processes: defaultdict[str, list[ProcessSample]]


def read_file(path: str) -> str:
    """Returns the start of the file at `path`, or "" if its process or thread has ended."""
    try:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            return os.read(descriptor, 65536).decode()
        finally:
            os.close(descriptor)
    except OSError:
        return ""


def list_threads(pid: str) -> list[str]:
    try:
        return [f"/proc/{pid}/task/{thread_id}" for thread_id in os.listdir(f"/proc/{pid}/task")]
    except OSError:
        return []


def list_children(parent_pid: str) -> list[str]:
    pids = filter(str.isdigit, os.listdir("/proc"))
    return [
        pid
        for pid in pids
        if read_file(f"/proc/{pid}/stat").rpartition(") ")[2].split()[1:2] == [parent_pid]
    ]


def sample_process(pid: str) -> ProcessSample:
    """Returns the time, a ThreadSample by path, and the bytes written to block devices."""
    threads = {}
    for path in list_threads(pid):
        prefix, _, fields = read_file(path + "/stat").rpartition(") ")
        times = read_file(path + "/schedstat").split()
        if fields and times:
            name = prefix.partition("(")[2]
            # The main thread and the runtime's workers run the sockets.
            name = name.removeprefix("kumo-") if name.startswith("kumo-") else "network"
            channel = read_file(path + "/wchan") if fields[0] == "D" else ""
            threads[path] = ThreadSample(
                name, fields[0], int(times[0]) / 1e9, int(times[1]) / 1e9, channel
            )
    written = read_file(f"/proc/{pid}/io").partition("\nwrite_bytes: ")[2].split()
    return time.time(), threads, int(written[0]) if written else 0


def sample_machine() -> MachineSample:
    ticks = map(int, read_file("/proc/stat").split()[1:9])
    return time.time(), dict(zip(CPU_FIELDS, ticks, strict=True))


def record_samples(benchmark_pid: str, samples: Samples, stopped: threading.Event) -> None:
    """Appends to `samples` until `stopped` is set."""
    # This affects only this thread. Without the privilege, a saturated machine delays the samples.
    with contextlib.suppress(PermissionError):
        os.nice(-20)
    start_seconds, is_last = time.thread_time(), False
    while not is_last:
        is_last = stopped.is_set()
        # A random interval cannot stay in phase with the nodes' timers.
        deadline = time.time() + MEAN_SAMPLE_INTERVAL_SECONDS * random.uniform(0.5, 1.5)
        samples.machine.append(sample_machine())
        for pid in [benchmark_pid, *list_children(benchmark_pid)]:
            samples.processes[pid].append(sample_process(pid))
        stopped.wait(max(0, deadline - time.time()))
    samples.machine.append(sample_machine())
    print(f"the sampler used {time.thread_time() - start_seconds:.1f} CPU seconds", file=sys.stderr)


def weigh_intervals(
    samples: list[Sample], start: float, end: float
) -> Iterator[tuple[Sample, Sample, float]]:
    """Yields each pair of consecutive samples, and the fraction of its interval that is between `start` and `end`."""
    for before, after in pairwise(samples):
        overlap = min(end, after[0]) - max(start, before[0])
        if overlap > 0:
            yield before, after, overlap / (after[0] - before[0])


def sum_usage(samples: list[ProcessSample], start: float, end: float) -> Usage:
    """Returns what one process used between `start` and `end`, keyed by (measure, detail)."""
    usage = Usage()
    for (before_time, before, before_bytes), (
        after_time,
        after,
        after_bytes,
    ), weight in weigh_intervals(samples, start, end):
        seconds = weight * (after_time - before_time)
        usage["written", ""] += weight * max(0, after_bytes - before_bytes)
        for path, thread in after.items():
            previous = before.get(path, ThreadSample("", "", 0, 0, ""))
            usage["cpu", thread.name] += weight * (thread.cpu_seconds - previous.cpu_seconds)
            usage["queue", thread.name] += weight * (thread.queue_seconds - previous.queue_seconds)
            if thread.state == "D":
                usage["blocked", f"{thread.name}:{thread.wait_channel}"] += seconds
        states = {thread.state for thread in after.values()}
        usage[
            "state", "runnable" if "R" in states else "blocked" if "D" in states else "asleep"
        ] += seconds
    return usage


def select_measure(usage: Usage, measure: str) -> Totals[str]:
    return Totals({detail: value for (name, detail), value in usage.items() if name == measure})


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[max(0, math.ceil(len(values) * percent / 100) - 1)]


def format_percentiles(values: list[float]) -> str:
    return " / ".join(f"{get_percentile(values, percent):.1f}" for percent in (50, 90, 100))


def format_largest(values: Totals[str], divisor: int, count: int) -> str:
    return ", ".join(f"{name} {value / divisor:.2f}" for name, value in values.list_largest(count))


class Profile:
    """The samples and the two CSV files of one run. Times are seconds from the heal."""

    def __init__(self, directory: Path, samples: Samples, benchmark_pid: str) -> None:
        self.nodes: list[Node]
        self.nodes, self.timeline = (
            list(csv.DictReader((directory / name).read_text().splitlines()))
            for name in ("nodes.csv", "timeline.csv")
        )
        self.samples, self.benchmark_pid = samples, benchmark_pid
        self.heal_time = float(self.nodes[0]["heal_unix_seconds"])
        self.groups: defaultdict[str, list[Node]] = defaultdict(list)
        for node in self.nodes:
            node["merge_seconds"] = float(node["merge_seconds"])
            group = (
                "hubs"
                if node["name"].startswith("hub")
                else "truck"
                if node["catch_up_seconds"]
                else "fleet"
            )
            self.groups[group].append(node)
        times = [node["merge_seconds"] for node in self.nodes]
        self.p90_seconds, self.end_seconds = get_percentile(times, 90), max(times)

    def find_progress(self, column: str, percent: int) -> float:
        threshold = int(self.timeline[-1][column]) * percent / 100
        return next(float(row["seconds"]) for row in self.timeline if int(row[column]) >= threshold)

    def sum_nodes(
        self, nodes: list[Node], start: float, end: float, until_merged: bool = True
    ) -> Usage:
        usage = Usage()
        for node in nodes:
            node_end = min(end, node["merge_seconds"]) if until_merged else end
            usage.add_values(
                sum_usage(
                    self.samples.processes[node["pid"]],
                    self.heal_time + start,
                    self.heal_time + node_end,
                )
            )
        return usage

    def print_shares(
        self, label: str, nodes: list[Node], start: float, end: float, until_merged: bool = True
    ) -> None:
        """Prints the states of `nodes` between `start` and `end`, by default each until it has merged."""
        usage = self.sum_nodes(nodes, start, end, until_merged)
        states, cpu, queue, blocked = (
            select_measure(usage, name) for name in ("state", "cpu", "queue", "blocked")
        )
        if total := states.compute_sum():
            shares = {
                "cpu": cpu.compute_sum() - cpu["network"],
                "network cpu": cpu["network"],
                **dict(sorted(states.items())),
            }
            print(
                f"{label}, {total / len(nodes):.1f} s, %:",
                ", ".join(f"{name} {100 * value / total:.1f}" for name, value in shares.items()),
            )
            for name, values in ("cpu", cpu), ("queue", queue), ("blocked", blocked):
                print(f"  {name} s:", format_largest(values, len(nodes), 4))

    def print_phases(self) -> None:
        print(
            f"all {len(self.nodes)} nodes, 50% / 90% / last:",
            format_percentiles([node["merge_seconds"] for node in self.nodes]),
        )
        for column in PROGRESS_COLUMNS:
            times = " / ".join(
                str(self.find_progress(column, percent)) for percent in (50, 90, 98, 100)
            )
            print(f"{column} {self.timeline[-1][column]}, 50/90/98/100%: {times}")
        for group, nodes in self.groups.items():
            for column in "arrival_seconds", "catch_up_seconds", "merge_seconds":
                if values := [float(node[column]) for node in nodes if node[column] != ""]:
                    print(
                        f"{group} {column} ({len(values)}): {format_percentiles(values)}, first {min(values):.1f}"
                    )

    def print_machine(self, start: float, end: float) -> None:
        ticks, period = Totals[str](), (self.heal_time + start, self.heal_time + end)
        for before, after, weight in weigh_intervals(self.samples.machine, *period):
            ticks.add_values(
                {name: weight * (count - before[1][name]) for name, count in after[1].items()}
            )
        usages = {
            group: self.sum_nodes(nodes, start, end, until_merged=False)
            for group, nodes in self.groups.items()
        }
        usages["benchmark"] = sum_usage(self.samples.processes[self.benchmark_pid], *period)
        print(
            f"machine {start:.1f} to {end:.1f} s, %:",
            ", ".join(
                f"{name} {100 * count / ticks.compute_sum():.0f}"
                for name, count in ticks.list_largest(6)
            ),
        )
        print(
            "  cpu s:",
            ", ".join(
                f"{group} {select_measure(usage, 'cpu').compute_sum():.0f}"
                for group, usage in usages.items()
            ),
            end="; ",
        )
        print(
            f"benchmark queue s: {select_measure(usages['benchmark'], 'queue').compute_sum():.0f}",
            end="; ",
        )
        print(f"written MB: {sum(usage['written', ''] for usage in usages.values()) / 1e6:.0f}")

    def print_series(self) -> None:
        print(
            "seconds: % uploaded, downloaded, confirmed; cpu s of the fleet's view and network; cpu s of the benchmark,",
            end=" ",
        )
        print("s blocked; s blocked of a hub's sync, core and network; MB written; nodes merged")
        step = max(1, round(self.end_seconds / SERIES_ROW_COUNT))
        for start in range(0, math.ceil(self.end_seconds), step):
            end = start + step
            row = next(
                (row for row in self.timeline if float(row["seconds"]) >= end), self.timeline[-1]
            )
            hubs, fleet, truck = (
                self.sum_nodes(self.groups[name], start, end, until_merged=False)
                for name in ("hubs", "fleet", "truck")
            )
            benchmark = sum_usage(
                self.samples.processes[self.benchmark_pid],
                self.heal_time + start,
                self.heal_time + end,
            )
            blocked = Totals[str]()
            for name, seconds in select_measure(hubs, "blocked").items():
                blocked[name.partition(":")[0]] += seconds / len(self.groups["hubs"])
            cells: list[list[float]] = [
                [
                    100 * int(row[column]) // max(1, int(self.timeline[-1][column]))
                    for column in PROGRESS_COLUMNS
                ],
                [round(fleet["cpu", name]) for name in ("view", "network")],
                [
                    round(select_measure(benchmark, name).compute_sum(), 1)
                    for name in ("cpu", "blocked")
                ],
                [round(blocked[name], 1) for name in ("sync", "core", "network")],
                [round(sum(usage["written", ""] for usage in (hubs, fleet, truck)) / 1e6)],
                [sum(node["merge_seconds"] <= end for node in self.nodes)],
            ]
            print(f"{end}:", "; ".join(" ".join(map(str, values)) for values in cells))

    def print_report(self) -> None:
        self.print_phases()
        cpu_seconds = select_measure(
            self.sum_nodes(self.nodes, 0, self.end_seconds), "cpu"
        ).compute_sum()
        print(
            f"cpu s of all nodes, each until it merged: {cpu_seconds:.0f}, on {len(os.sched_getaffinity(0))} cores"
        )
        confirmed_seconds = min(self.find_progress("confirmed_operations", 100), self.p90_seconds)
        for start, end in pairwise([0, confirmed_seconds, self.p90_seconds, self.end_seconds]):
            self.print_machine(start, end)
        self.print_shares("all until 90%", self.nodes, 0, self.p90_seconds)
        for group, nodes in self.groups.items():
            self.print_shares(f"{group} until 90%", nodes, 0, self.p90_seconds)
        fleet = sorted(self.groups["fleet"], key=lambda node: node["merge_seconds"])
        self.print_shares(
            "fleet after the last confirmation", fleet, confirmed_seconds, self.p90_seconds
        )
        self.print_shares(
            "hubs after the last confirmation",
            self.groups["hubs"],
            confirmed_seconds,
            self.p90_seconds,
            until_merged=False,
        )
        decile = math.ceil(len(fleet) / 10)
        for label, nodes in ("first", fleet[:decile]), ("last", fleet[-decile:]):
            self.print_shares(
                f"fleet's {label} 10% in {len({node['site'] for node in nodes})} camps",
                nodes,
                0,
                self.end_seconds,
            )
        for group, nodes in self.groups.items():
            nodes = [node for node in nodes if node["merge_seconds"] > self.p90_seconds]
            self.print_shares(
                f"{len(nodes)} of {group} after 90%", nodes, self.p90_seconds, self.end_seconds
            )
        last_nodes = sorted(self.nodes, key=lambda node: -node["merge_seconds"])[:40]
        sites = defaultdict(list)
        for node in last_nodes:
            sites[node["site"]].append(node["merge_seconds"])
        print(
            "last 40 nodes:",
            ", ".join(
                f"{site} {len(times)} by {times[0]:.1f}" for site, times in list(sites.items())[:10]
            ),
        )
        for label, nodes in ("fleet", fleet), ("its last 10%", fleet[-decile:]):
            print(
                f"received MB until idle, {label}:",
                format_percentiles([int(node["received_bytes"]) / 1e6 for node in nodes]),
            )
        blocked = select_measure(
            sum_usage(
                self.samples.processes[self.benchmark_pid],
                self.heal_time,
                self.heal_time + self.end_seconds,
            ),
            "blocked",
        )
        print("benchmark blocked s:", format_largest(blocked, 1, 4))
        print(
            f"longest time between samples: {max(after[0] - before[0] for before, after in pairwise(self.samples.machine)):.1f} s"
        )
        self.print_series()
        sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "output_directory", type=Path, help="receives nodes.csv, timeline.csv and result.json"
    )
    parser.add_argument("kumo", help="the kumo program")
    parser.add_argument("options", nargs=argparse.REMAINDER, help="options of `kumo bench merge`")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    command = [arguments.kumo, "bench", "merge", "--json", "--interactive", *arguments.options]
    command += [
        "--nodes-csv",
        directory / "nodes.csv",
        "--timeline-csv",
        directory / "timeline.csv",
    ]
    samples, stopped = Samples([], defaultdict(list)), threading.Event()
    with (
        (directory / "result.json").open("w") as result_file,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=result_file, stderr=subprocess.PIPE, text=True
        ) as benchmark,
    ):
        assert benchmark.stderr is not None
        sampler = threading.Thread(
            target=record_samples, args=(str(benchmark.pid), samples, stopped), daemon=True
        )
        for line in benchmark.stderr:
            sys.stderr.write(line)
            if "press Enter" in line:
                print(file=benchmark.stdin, flush=True)
            if "press Enter to start" in line:
                sampler.start()
            elif "every peer has merged" in line:
                stopped.set()
            elif "press Enter to verify" in line:
                sampler.join()
                Profile(directory, samples, str(benchmark.pid)).print_report()
    if benchmark.returncode:
        sys.exit(f"kumo bench merge exited with status {benchmark.returncode}")
    result = json.loads((directory / "result.json").read_text())
    print(
        f"verified {result['verified']}, merge {result['merge_seconds']:.2f} s, link alone {result['truck_link_floor_seconds']} s"
    )
    for kind in "write", "read", "confirm":
        print(
            f"{kind} ms, p50 / p99: {result[f'{kind}_latency_ms_p50']:.1f} / {result[f'{kind}_latency_ms_p99']:.1f}"
        )


if __name__ == "__main__":
    main()
