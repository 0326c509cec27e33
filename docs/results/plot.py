#!/usr/bin/env python3
"""Draws the plots in journal/measurements/earlier-figures.md from `bench --json` reports. Needs matplotlib.

plot.py load OUT.svg NAME=REPORT,REPORT...   wait against load, a line for each NAME; a search gives all its tries
plot.py time OUT.svg REPORT                  wait over time, with seals and faults shaded
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt

BUDGET_MS = 20


def waits(points, percentile):
    """An endless wait is null in a report, and a gap in the line here."""
    return [point["wait_ms"][percentile] or float("nan") for point in points]


def against_load(axes, runs):
    for colour, run in enumerate(runs):
        name, paths = run.split("=")
        reports = (json.loads(Path(it).read_text()) for it in paths.split(","))
        tries = sorted((it for report in reports for it in report.get("search") or [report]), key=lambda it: it["scale"])
        rates = [it["receipts_per_s"] / 1000 for it in tries]
        axes.plot(rates, waits(tries, "p99"), "o-", color=f"C{colour}", label=f"{name}, p99")
        axes.plot(rates, waits(tries, "p50"), ".--", color=f"C{colour}", label=f"{name}, p50")
    axes.set_xlabel("thousands of receipts a second")


def over_time(axes, paths):
    report = json.loads(Path(paths[0]).read_text())
    seconds = [it for it in report["seconds"] if it["at_s"] >= 0]
    for percentile in ("max", "p99", "p50"):
        axes.plot([it["at_s"] + 0.5 for it in seconds], waits(seconds, percentile), label=percentile)
    for seal in report["seals"]:
        axes.axvspan(seal["sealed_s"], seal["sealed_s"] + (seal["to_root_s"] or 0), color="0.88")
    for fault in report["faults"]:
        axes.axvspan(fault["began_s"], fault["ended_s"], color="red", alpha=0.12)
    axes.set_xlim(0, report["duration_s"])
    axes.set_xlabel("seconds (grey: from a seal to its root; red: a fault)")


def main(kind, out, *reports):
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(figsize=(8, 3.4), layout="constrained")
    {"load": against_load, "time": over_time}[kind](axes, reports)
    axes.axhline(BUDGET_MS, color="black", linewidth=0.6)
    axes.set_yscale("log")
    axes.set_ylabel("wait, ms")
    figure.legend(loc="outside right upper", frameon=False)
    figure.savefig(out)


if __name__ == "__main__":
    main(*sys.argv[1:])
