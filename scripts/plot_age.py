#!/usr/bin/env python3
"""Plots the output of `kumo bench bootstrap --runs N --json` against the length of the history. Needs matplotlib.

Usage: scripts/plot_age.py age.svg age.json
"""

import argparse
import json
from functools import reduce
from operator import getitem

import matplotlib.pyplot as plt

# Each panel has a title, a divisor, and the path of each curve's value in a run.
PANELS = [
    (
        "Device, MB",
        1e6,
        {"Disk": "resident_disk_bytes", "Join download": "uplink_join.bytes_received"},
    ),
    ("Hub's disk, MB", 1e6, {"Disk": "hub_disk_bytes"}),
    (
        "Memory after a restart, MiB",
        2**20,
        {"Device": "restarted_device_rss_bytes", "Hub": "restarted_hub_rss_bytes"},
    ),
    (
        "Device, seconds",
        1,
        {"Join": "uplink_join.seconds_max", "Restart": "device_restart_seconds"},
    ),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output", help="the image file; its extension selects the format")
    parser.add_argument("input", type=argparse.FileType())
    arguments = parser.parse_args()
    runs = json.load(arguments.input)["runs"]
    lengths = [run["history_length"] / 1e6 for run in runs]
    figure = plt.figure(figsize=(8, 5), layout="constrained")
    panels = figure.subplots(2, 2, sharex=True, squeeze=False).flat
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
        axes.grid(alpha=0.3)
        axes.legend(frameon=False)
    figure.supxlabel("Millions of confirmed entries")
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
