#!/usr/bin/env python3
"""Draws the rates and the waits of a lab's report.json, as small plots for the docs."""

import argparse
import html
import json
import math
from collections.abc import Callable
from pathlib import Path

COLOURS = ["#0072b2", "#e69f00", "#cc3311"]
LEFT, RIGHT, TOP, BOTTOM = 50, 700, 30, 160
# A miss is an infinite wait, and is drawn along the top.
LONGEST_MS = 10_000

Line = tuple[str, Callable[[dict], float]]


def p99(key: str) -> Callable[[dict], float]:
    return lambda step: LONGEST_MS if step[key]["p99"] is None else step[key]["p99"]


def thousands(key: str) -> Callable[[dict], float]:
    return lambda step: step[key] / 1000


def plot(report: dict, title: str, ticks: list[int], lines: list[Line]) -> str:
    """Ticks that do not start at 0 make the scale logarithmic."""
    run, seconds = html.escape(report["name"]), int(report["duration_s"])
    scale = math.log if ticks[0] else float

    def x(at: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * at / seconds)

    def y(value: float) -> int:
        low, high = scale(ticks[0]), scale(ticks[-1])
        height = (scale(min(max(value, ticks[0]), ticks[-1])) - low) / (high - low)
        return round(BOTTOM - (BOTTOM - TOP) * height)

    svg = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="720" height="185"'
        ' font-family="sans-serif" font-size="11">',
        '<rect width="720" height="185" fill="white"/>',
        f'<text x="{LEFT}" y="16" font-weight="bold">{run}: {title}</text>',
    ]
    for tick in ticks:
        svg.append(f'<path d="M{LEFT} {y(tick)}H{RIGHT}" stroke="#ddd"/>')
        svg.append(f'<text x="{LEFT - 5}" y="{y(tick) + 4}" text-anchor="end">{tick:,}</text>')
    for at in range(0, seconds + 1, seconds // 5):
        svg.append(f'<text x="{x(at)}" y="177" text-anchor="middle">{at} s</text>')
    for number, (label, value) in enumerate(lines):
        colour = COLOURS[number]
        points = " ".join(f"{x(step['from_s'])},{y(value(step))}" for step in report["timeline"])
        svg.append(f'<polyline points="{points}" fill="none" stroke="{colour}"/>')
        svg.append(f'<text x="{400 + 105 * number}" y="16" fill="{colour}">{label}</text>')
    return "\n".join([*svg, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report", type=Path)
    parser.add_argument("folder", type=Path, help="gets NAME-rate.svg and NAME-wait.svg")
    args = parser.parse_args()
    report = json.loads(args.report.read_text())
    rates = [(key, thousands(f"{key}_per_s")) for key in ["scheduled", "served", "refills"]]
    peak = max(value(step) for _, value in rates for step in report["timeline"])
    unit = 10 ** max(0, math.floor(math.log10(max(peak / 4, 1))))
    tick = unit * max(1, math.ceil(peak / 4 / unit))
    waits = [("reads", p99("wait_ms")), ("refills", p99("refill_wait_ms"))]
    plots = {
        "rate": plot(report, "thousands a second", [tick * at for at in range(5)], rates),
        "wait": plot(report, "wait at p99, ms", [1, 10, 100, 1000, LONGEST_MS], waits),
    }
    for kind, svg in plots.items():
        (args.folder / f"{Path(report['name']).name}-{kind}.svg").write_text(svg)


if __name__ == "__main__":
    main()
