#!/usr/bin/env python3
"""Plots the output of `kumo bench bootstrap --runs N --backlog N --json` against the length of the history.

Needs matplotlib. Usage: scripts/plot_age.py age.svg age.json
"""

import argparse
import json
from functools import reduce
from operator import getitem

import matplotlib.pyplot as plt

# Each panel has a title, a divisor, and the path of each curve's value in a run.
PANELS = [
    (
        "A device's disk, MB",
        1e6,
        {"Resident": "resident_disk_bytes", "New": "uplink_join.disk_bytes"},
    ),
    ("A hub's disk, GB", 1e9, {"History and index": "hub_disk_bytes"}),
    (
        "RSS after a restart, MiB",
        2**20,
        {"Device": "restarted_device_rss_bytes", "Hub": "restarted_hub_rss_bytes"},
    ),
    (
        "Private memory after bulk writes, MiB",
        2**20,
        {"Device": "resident_private_bytes", "Hub": "hub_private_bytes"},
    ),
    ("Restart, s", 1, {"Device": "device_restart_seconds", "Hub": "hub_restart_seconds"}),
    (
        "Join from the camp, s",
        1,
        {"Wall time": "camp_join.seconds_max", "CPU": "camp_join.cpu_seconds"},
    ),
    ("Download, MB", 1e6, {"Join": "uplink_join.bytes_received", "Merge": "truck.download_bytes"}),
    (
        "Through the uplink, s",
        1,
        {
            "Join": "uplink_join.seconds_max",
            "Merge": "truck.seconds",
        },
    ),
]
DEFAULT_PERIOD_ENTRIES = 2**24


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output", help="the image file; its extension selects the format")
    parser.add_argument("input", type=argparse.FileType())
    parser.add_argument("--period-entries", type=int, default=DEFAULT_PERIOD_ENTRIES)
    arguments = parser.parse_args()
    runs = json.load(arguments.input)["runs"]
    lengths = [run["history_length"] / 1e6 for run in runs]
    plt.rcParams["svg.fonttype"] = "none"
    figure = plt.figure(figsize=(8, 9.5), layout="constrained")
    panels = figure.subplots(4, 2, sharex=True, squeeze=False).flat
    for axes, (title, divisor, curves) in zip(panels, PANELS, strict=True):
        for label, path in curves.items():
            axes.plot(
                lengths,
                [reduce(getitem, path.split("."), run) / divisor for run in runs],
                ".-",
                label=label,
            )
        axes.set_title(title, loc="left")
        axes.set_ylim(bottom=0)
        axes.grid(axis="y", alpha=0.3)
        for length in range(0, runs[-1]["history_length"], arguments.period_entries):
            axes.axvline(length / 1e6, color="gray", linestyle=":", linewidth=1)
        axes.legend(frameon=False)
    figure.supxlabel("Millions of confirmed entries; each dotted line starts a period")
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
