"""late.py RUN [LEAST]: each spell of at least LEAST late or refused steady reads that were owed, with the faults around it."""

import sys
from collections import Counter

from record import REFILL, S, Timeline, load

record = load(sys.argv[1])
line, spells = Timeline(record), []
for read in record.reads:
    reader = record.readers[read.reader]
    if (
        reader["role"] in ("steady", "follower")
        and read.way in ("plain", "open")
        and read.start < record.phase["stop"]
        and (read.outcome != "ok" or read.end - read.start > REFILL)
    ) and line.worst(reader["by"], read.start, read.start + REFILL) < 3:
        spells += [[]] * (not spells or read.start - spells[-1][-1].start > S // 2)
        spells[-1].append(read)
for spell in [s for s in spells if len(s) >= int((sys.argv[2:] or [1])[0])]:
    start, end = spell[0].start, max(read.end for read in spell)
    print(
        f"{record.when(start)}..{record.when(spell[-1].start)}, over by {record.when(end)}, longest {max(r.end - r.start for r in spell) // 1000} ms:",
        dict(
            Counter(
                (record.readers[r.reader]["by"], record.readers[r.reader]["role"], r.outcome)
                for r in spell
            )
        ),
    )
    for f in sorted(record.faults, key=lambda f: f["times"]):
        if f["times"][0] < end and start - S < f["times"][3]:
            pairs = [
                p
                for p in f.get("pairs", [])
                if not {*p} & {f"g{i}" for i in range(6)} - set().union(*line.member_sets(start))
            ]
            print(
                "   ",
                record.when(f["times"][0]),
                record.when(f["times"][3]),
                f.get("cause"),
                f["kind"],
                *f.get("nodes", []),
                *(">".join(p) for p in pairs),
            )
    print(
        "    roles:",
        *(
            f"{record.when(e['t'])}:{e['node']}={e['role']}"
            for e in line.roles
            if start - S < e["t"] < end
        ),
        "| led before:",
        [e["node"] for e in line.roles if e["role"] == "leader" and e["t"] < start][-1:],
    )
