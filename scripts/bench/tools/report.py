"""The figures of each row as it ends, and a table of them all."""

import statistics

from inputs import Input

Runs = list[dict[str, float]]


def pace(read: Input, seconds: float) -> tuple[str, str]:
    """The figure that suits the input, and its unit."""
    count = len(read.files)
    if read.size / count < 64 << 10:
        return f"{1e3 * seconds / count:.3g}", "ms each"
    return f"{read.size / 1e6 / seconds:.0f}", "MB/s"


def describe(read: Input, runs: Runs) -> str:
    medians = {label: statistics.median(run[label] for run in runs) for label in runs[0]}
    middle = " ".join(pace(read, medians.pop("s")))
    times = " ".join(f"{run['s']:.3f}" for run in runs)
    rest = "; ".join(f"{label} {round(value, 3):g}" for label, value in medians.items())
    return f"{middle:>14}  s {times}; {rest}"


def summary(read: Input, results: dict[str, Runs]) -> str:
    """One line, with each tool's median run and then its worst."""
    cells = []
    for tool, runs in results.items():
        for label, name in ("s", tool), ("again s", "again"):
            if times := [run[label] for run in runs if label in run]:
                middle, worst = (pace(read, it(times))[0] for it in (statistics.median, max))
                cells.append(f"{name} {middle}/{worst}")
    return f"{read.name}, {pace(read, 1)[1]}: {', '.join(cells)}"
