"""total.py RUN...: adds up the figures of checked runs, ranks the faults by late reads, and lists the violations."""

import json
import sys
from collections import Counter
from pathlib import Path

sums, peaks, failed = Counter(), {}, {}
for run in map(Path, sys.argv[1:]):
    result = json.loads((run / "result.json").read_text())
    for name, value in result["figures"].items():
        if name.startswith("max_"):
            peaks[name] = max(peaks.get(name, (0, "")), (value, run.name))
        else:
            sums[name] += value
    for check in result["violations"]:
        failed.setdefault(check, []).append(run.name)
print(*(f"{name}={value}" for name, value in sorted(sums.items())))
print(*(f"{name}={value} (run {run})" for name, (value, run) in sorted(peaks.items())), sep="\n")
for prefix in "by_", "follow_by_":
    kinds = [
        name[len(prefix) : -len("_reads")]
        for name in sums
        if name.startswith(prefix) and name.endswith("_reads")
    ]
    rows = [
        (kind, *(sums[f"{prefix}{kind}_{what}"] for what in ("reads", "late", "refused")))
        for kind in kinds
    ]
    print(
        f"| {'Steady reads' if prefix == 'by_' else 'Followers'}, by fault | Owed | Late | % | Refused | Longest, ms |\n|---|---|---|---|---|---|"
    )
    for kind, reads, late, refused in sorted(rows, key=lambda row: -row[2] / row[1]):
        longest = peaks.get(f"max_{prefix.removesuffix('by_')}wait_{kind}_ms", [""])[0]
        print(f"| {kind} | {reads} | {late} | {100 * late / reads:.1f} | {refused} | {longest} |")
print(f"{len(sys.argv) - 1} runs; violations: {failed or 'none'}")
