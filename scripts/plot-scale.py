#!/usr/bin/env python3
"""Draws the plots of docs/scale.md from the reports in docs/scale/."""

import json
import math
from collections.abc import Callable
from pathlib import Path

FOLDER = Path(__file__).resolve().parent.parent / "docs" / "scale"
COLOURS = ["#0072b2", "#e69f00", "#cc3311"]
LEFT, RIGHT, TOP, BOTTOM = 50, 700, 30, 160
# A miss is an infinite wait, and is drawn along the top.
LONGEST_MS = 10_000

Line = tuple[str, Callable[[dict], float]]


def p99(key: str) -> Callable[[dict], float]:
    return lambda step: LONGEST_MS if step[key]["p99"] is None else step[key]["p99"]


def thousands(key: str) -> Callable[[dict], float]:
    return lambda step: step[key] / 1000


def plot(name: str, run: str, title: str, ticks: list[int], lines: list[Line]) -> None:
    """Ticks that do not start at 0 make the scale logarithmic."""
    report = json.loads((FOLDER / f"{run}.json").read_text())
    seconds = int(report["duration_s"])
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
    (FOLDER / f"{name}.svg").write_text("\n".join([*svg, "</svg>\n"]))


def main() -> None:
    for name, run in [("rate", "group-200"), ("stall", "stall-200")]:
        keys = ["scheduled", "served", "refills"]
        rates = [(key, thousands(f"{key}_per_s")) for key in keys]
        plot(name, run, "thousands a second", [0, 800, 1600, 2400, 3200], rates)
    waits = [("reads", p99("wait_ms")), ("refills", p99("refill_wait_ms"))]
    plot("wait", "group-200", "wait at p99, ms", [1, 10, 100, 1000, LONGEST_MS], waits)


if __name__ == "__main__":
    main()
