#!/usr/bin/env python3
"""Counts the TCP segments a second of each grantor on this machine, by who is at the other end.

usage: count-segments.py SECONDS_EACH HOW_OFTEN

Prints one JSON line each time. A kind has its sockets, its segments with data, and its bare
acknowledgments. `machine` has the kernel's totals, which also cover sockets that have closed.
"""

import json
import re
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

TOTALS = ["InSegs", "OutSegs", "RetransSegs", "PassiveOpens", "ActiveOpens"]
# A socket with fewer segments a second only pings, or asks a question now and then.
BUSY = 5

# A grantor's process, and a socket's own address and the other end's.
Socket = tuple[str, str, str]


def is_grantor(pid: str) -> bool:
    try:
        return b"\0grantor\0run\0" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def sockets() -> dict[Socket, tuple[int, int]]:
    """The segments with data and without, in and out together, of each socket of a grantor."""
    lines = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    grantors = set(filter(is_grantor, set(re.findall(r"pid=(\d+)", lines))))
    found = {}
    for line in lines.splitlines():
        if (pid := re.search(r"pid=(\d+)", line)) and pid[1] in grantors:
            data = sum(map(int, re.findall(r" data_segs_(?:in|out):(\d+)", line)))
            every = sum(map(int, re.findall(r" segs_(?:in|out):(\d+)", line)))
            own, other = line.split()[3:5]
            found[pid[1], own, other] = data, every - data
    return found


def totals() -> dict[str, int]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return {name: int(values[names.index(name)]) for name in TOTALS}


def host(address: str) -> str:
    return address.rpartition(":")[0]


def by_kind(before: dict, after: dict, seconds: float) -> dict[str, list[int]]:
    # A grantor dials only grantors, and from a port that no other socket of its own has.
    uses = defaultdict(list)
    for pid, own, other in after:
        uses[pid, own].append(other)
    dialled = {host(others[0]) for others in uses.values() if len(others) == 1}
    sums = defaultdict(lambda: [0, 0.0, 0.0])
    for socket, counts in after.items():
        earlier = before.get(socket, (0, 0))
        data, bare = ((counts[at] - earlier[at]) / seconds for at in (0, 1))
        kind = "busy devices" if data + bare >= BUSY else "idle devices"
        kind = "grantors" if host(socket[2]) in dialled else kind
        for at, more in enumerate((1, data, bare)):
            sums[f"{socket[0]} {kind}"][at] += more
    return {kind: [round(it) for it in sums[kind]] for kind in sorted(sums)}


def main(seconds: str, times: str) -> None:
    last = time.time(), totals(), sockets()
    for _ in range(int(times)):
        time.sleep(float(seconds))
        now = time.time(), totals(), sockets()
        took = now[0] - last[0]
        machine = {name: round((now[1][name] - last[1][name]) / took) for name in TOTALS}
        line = {"at": round(now[0]), "machine": machine} | by_kind(last[2], now[2], took)
        print(json.dumps(line), flush=True)
        last = now


if len(sys.argv) != 3:
    sys.exit(__doc__)
main(*sys.argv[1:])
