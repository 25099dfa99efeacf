"""Plays faults in the lab that lies beside the binary."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

STUDIO = """
name = "late-reads"
about = "Steady readers of a few servers."
seed = 1
duration_s = {seconds}
warmup_s = 3
sites = [{{ name = "studio" }}]
grantors = {{ sites = ["studio", "studio", "studio"], fsync_ms = {sync_ms} }}
devices = [{{ name = "servers", count = 10, site = "studio" }}, {{ name = "farm", count = 4, site = "studio" }}]
files = [{{ name = "reel", shots = 24, per_shot = 2, size_kib = [[100, 1]], on = "servers", copies = 6 }}]
caps = [{{ name = "job", holder = "farm", count = 4, shots = 24, budget_x = 2.0 }}]
agents = [{{ name = "render", count = 4, on = "farm", caps = "job", rate = [300, 500], burst = 4, run = 10, read_kib = [[3, 1]] }}]
events = [{events}]

[pass]
checks = ["count_bound", "bytes_match"]
settle_s = 0
"""


def main(*events: str, seconds: int = 10, sync_ms: int = 0, studio: str = STUDIO) -> None:
    """No second is excused, and at most 0.1% of the reads that have a majority and a copy in reach may take 200 ms.
    The control has no fault."""
    faults = "" if "--control" in sys.argv else ", ".join(f"{{ {it} }}" for it in events)
    lab = Path(sys.argv[1]).with_name("countdown-lab")
    with tempfile.TemporaryDirectory() as out:
        scenario = Path(out) / "scenario.toml"
        scenario.write_text(studio.format(seconds=seconds, sync_ms=sync_ms, events=faults))
        subprocess.run([lab, "run", scenario, "--out", out], capture_output=True)
        reach = json.loads((Path(out) / "report.json").read_text())["in_reach"]
    is_late = reach["late_or_refused_pct"] > 0.1
    saw = "{late} of {reads} reads were late, {refused} were refused, and the longest stall was {longest_stall_ms} ms"
    print("BUG:" if is_late else "right:", saw.format(**reach))
    sys.exit(is_late)
