#!/usr/bin/python3
"""Plots latency through time for runs of `keel bench --json --series`, side by side on one scale.

    lab/bench/plot.py before.json after.json --from 2 --to 10 --out burst.png
"""

import argparse
import json
import math
import sys
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure  # type: ignore

LINES = {"max_ms": "worst", "p99_ms": "p99", "p50_ms": "median", "undisturbed_p99_ms": "p99, undisturbed VMs"}


def read_series(file: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(file.read_bytes())["series"])
    except OSError as error:
        sys.exit(f"cannot read {file}: {error.strerror}")
    except (ValueError, KeyError, TypeError):
        sys.exit(f"{file} is not a report made with --json --series")


def draw(axes: Any, title: str, series: dict[str, Any], start: float, end: float) -> None:
    points = [point for point in series["points"] if start <= point["at_s"] <= end]
    for key, label in LINES.items():
        values = [math.nan if point[key] is None else point[key] for point in points]
        axes.plot([point["at_s"] for point in points], values, label=label, linewidth=1)
    for mark in series["marks"]:
        if start <= mark["at_s"] <= end:
            axes.axvline(mark["at_s"], color="grey", linestyle=":", linewidth=1)
            axes.text(mark["at_s"], 0.99, mark["kind"], transform=axes.get_xaxis_transform(),
                      rotation=90, va="top", ha="right", color="grey")
    axes.set_title(title, parse_math=False)
    axes.set(xlabel="scheduled arrival (s)", yscale="log")
    axes.grid(alpha=0.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("reports", type=Path, nargs="+", help="each file's name is its title")
    parser.add_argument("--from", dest="start", type=float, default=-math.inf, metavar="SECONDS")
    parser.add_argument("--to", dest="end", type=float, default=math.inf, metavar="SECONDS")
    parser.add_argument("--out", type=Path, required=True, help="a .png or .svg file")
    options = parser.parse_args()

    figure = Figure(figsize=(5.5 * len(options.reports), 4), layout="constrained")
    panels = figure.subplots(1, len(options.reports), sharey=True, squeeze=False)[0]
    for axes, file in zip(panels, options.reports):
        draw(axes, file.stem, read_series(file), options.start, options.end)
    panels[0].set_ylabel("until the bank's decision (ms)")
    panels[-1].legend(loc="upper right")
    figure.savefig(options.out)


if __name__ == "__main__":
    main()
