#!/usr/bin/env python3
"""Plots files from `kumo bench merge --timeline-csv`, one panel each. Needs matplotlib.

Usage: scripts/plot_timeline.py merge.svg "Standard data=standard.csv" "Rich data=rich.csv"
"""

import argparse
import csv

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

LABELS = {
    "uploaded_bytes": "Truck's upload",
    "downloaded_bytes": "Truck's download",
    "confirmed_operations": "Operations confirmed",
    "merged_fleet_devices": "Camp devices merged",
    "merged_truck_devices": "Truck devices merged",
}


def plot_panel(axes: Axes, title: str, path: str) -> None:
    """Draws each column of the file at `path` as a percentage of its last value."""
    with open(path, newline="") as file:
        rows = [{name: float(text) for name, text in row.items()} for row in csv.DictReader(file)]
    if not rows:
        raise SystemExit(f"{path} has no rows; its merge did not finish")
    seconds, totals = [row["seconds"] for row in rows], rows[-1]
    for name, label in LABELS.items():
        axes.plot(seconds, [100 * row[name] / max(totals[name], 1) for row in rows], label=label)
    sizes = [f"{totals[name] / 1e6:.1f} MB" for name in ("uploaded_bytes", "downloaded_bytes")]
    axes.set_title(f"{title}: {seconds[-1]:.1f} s, {sizes[0]} up, {sizes[1]} down", loc="left")
    axes.set_ylabel("Percent")
    axes.grid(alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output", help="the image file; its extension selects the format")
    parser.add_argument("inputs", nargs="+", metavar="[TITLE=]FILE")
    arguments = parser.parse_args()
    panel_count = len(arguments.inputs)
    figure = plt.figure(figsize=(8, 1 + 2.2 * panel_count), layout="constrained")
    panels = figure.subplots(panel_count, sharex=True, squeeze=False)[:, 0]
    for axes, argument in zip(panels, arguments.inputs, strict=True):
        title, _, path = argument.rpartition("=")
        plot_panel(axes, title or path, path)
    panels[-1].set_xlabel("Seconds since the truck's link came up")
    panels[-1].set_xlim(left=0)
    handles, labels = panels[0].get_legend_handles_labels()
    figure.legend(handles, labels, loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
