"""Many commands at once, and what they cost."""

import collections
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def timed(line, limit=300, **options):
    """Runs a command. The result has `seconds`, and exit code 124 if `limit` ended it."""
    began = time.monotonic()
    try:
        done = subprocess.run(line, capture_output=True, timeout=limit, **options)
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(line, 124, late.stdout or b"", late.stderr or b"")
    done.seconds = time.monotonic() - began
    return done


def together(work, items, at_once=None):
    items = list(items)
    with ThreadPoolExecutor(at_once or len(items)) as pool:
        return list(pool.map(work, items))


def tally(results):
    """How many commands ended in each way, and how long they took."""

    def outcome(done):
        last = (done.stderr.decode(errors="replace").strip().splitlines() or [""])[-1]
        said = re.sub(r"\b[0-9a-f]{8,}\b|\d+", "N", last)[:220]
        return f"exit {done.returncode} {said!r}" if done.returncode else "exit 0"

    counts = collections.Counter(map(outcome, results)).most_common(4)
    waits = sorted(it.seconds for it in results)
    ways = ", ".join(f"{count} with {way}" for way, count in counts)
    return f"{ways}; median {waits[len(waits) // 2]:.2f} s, longest {waits[-1]:.2f} s"


def status_of(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def resident_mib(pid, field="VmRSS"):
    return status_of(pid, field) // 1024


def processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
