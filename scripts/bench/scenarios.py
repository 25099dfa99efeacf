"""Plays the main job's scenarios and their control runs, and prints one table.

    python3 scripts/bench [--build DIR]... [--runs N] [--seed N] [SCENARIO]...

A scenario is a file, or a name in scenarios/ such as speed/peak. Builds take turns, and every run
has a row. Waits are in ms, for reads up to 64 KiB. It wants 32 idle cores and a real disk, and
exits with 1 unless every run passed.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
MAIN_JOB = [
    "speed/peak",
    "speed/new-jobs",
    "speed/revoked",
    "speed/while-copying",
    "speed/leader-killed",
    "speed/peer-killed",
]
HEAD = (
    "Scenario|Build|Reads/s|p50|p99|p99.9|Plain p99|Times plain|Late %|Lab late p99|"
    "Slowest 1% wait for|Verdict"
)


def number(value: float | None, decimals: int = 2) -> str:
    """The report has null for an infinite wait."""
    return "missed" if value is None else f"{value:.{decimals}f}"


def slowest_stages(report: dict[str, Any]) -> str:
    load = next(stretch for stretch in report["time"] if stretch["name"] == "load")
    stages: dict[str, float] = (load["reads"] or {}).get("slowest_1_pct", {})
    return ", ".join(
        f"{name} {stages[name]:.1f}" for name in sorted(stages, key=stages.get)[:-3:-1]
    )


def cells(report: dict[str, Any]) -> list[str]:
    waits, plain = report["wait_ms_up_to_64_kib"], report["control_wait_ms_up_to_64_kib"]
    times = report["times_control_up_to_64_kib"]
    return [
        number(report["reads_per_s"], 0),
        *(number(waits[quantile]) for quantile in ("p50", "p99", "p999")),
        number(plain["p99"]) if plain else "",
        number(times["p99"]) if times else "",
        number(report["in_reach"]["late_or_refused_pct"], 3),
        number(report["generator_late_ms"]["p99"]),
        slowest_stages(report) if "time" in report else "",
    ]


def play(file: Path, build: Path, out: Path, args: argparse.Namespace) -> list[str]:
    """Returns the run's cells, of which the last is its verdict."""
    out.mkdir(parents=True, exist_ok=True)
    result = out / "report.json"
    result.unlink(missing_ok=True)
    command = [build / "countdown-lab", "run", file, "--out", out]
    command += [] if args.no_control else ["--control"]
    command += [] if args.seed is None else [f"--seed={args.seed}"]
    with (out / "lab.log").open("w") as log:
        code = subprocess.call(command, stdout=log, stderr=log)
    trouble = f"error, see {out / 'lab.log'}"
    if not result.exists():
        return [*[""] * (HEAD.count("|") - 2), trouble]
    report = json.loads(result.read_text())
    others = [f"{check} {it}" for check, it in report["checks"].items() if it != "pass"]
    return [*cells(report), "pass" if code == 0 else ", ".join(others) or trouble]


def print_table(rows: list[list[str]]) -> None:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in [rows[0], ["-" * width for width in widths], *rows[1:]]:
        print("|", " | ".join(map(str.ljust, row, widths)), "|")


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="*", default=MAIN_JOB)
    parser.add_argument("--build", type=Path, action="append", help="default: target/release")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--seed", type=int)
    parser.add_argument("--no-control", action="store_true", help="leave the plain servers out")
    parser.add_argument("--out", type=Path, default=ROOT / "target/bench", help="for the reports")
    args = parser.parse_args()
    builds: list[Path] = args.build or [ROOT / "target/release"]
    files = [
        Path(it) if it.endswith(".toml") else ROOT / f"scenarios/{it}.toml" for it in args.scenarios
    ]
    for needed in [*files, *(build / "countdown-lab" for build in builds)]:
        if not needed.is_file():
            parser.error(f"there is no {needed}")
    rows: list[list[str]] = []
    for file in files:
        for _ in range(args.runs):
            for which, build in enumerate(builds, 1):
                out = args.out / f"{len(rows) + 1}-{file.stem}"
                print(f"playing {file.stem} into {out}", file=sys.stderr, flush=True)
                rows.append([file.stem, str(which), *play(file, build, out, args)])
    print_table([HEAD.split("|"), *rows])
    return 0 if all(row[-1] == "pass" for row in rows) else 1


if __name__ == "__main__":
    sys.exit(main())
