#!/usr/bin/env python3
"""A dispatcher makes 7,000 scattered reads a second under 700 leaves from 60 peers, beside eight plain jobs. The control makes 700.

It needs about ten free cores. Release 0.5 passes with 7,000."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """\
name = "dispatcher"
seed = 5150
duration_s = 12
warmup_s = 2
give_up_ms = 8000
sites = [{ name = "office" }]
grantors = { sites = ["office", "office", "office"], fsync_ms = 1 }
devices = [{ name = "servers", count = 60, site = "office" }, { name = "nodes", count = 8, site = "office" }, { name = "bots", count = 2, site = "office" }]
files = [{ name = "reel", shots = 30, per_shot = 2, size_kib = [[200, 100]], skew = 0.9, on = "servers", copies = 20, hot_copies = 60 }]
caps = [
  { name = "show", holder = "servers" },
  { name = "render", parent = "show", count = 8, shots = 20, budget_x = 2.0 },
  { name = "bot", parent = "show", count = 1, shots = 25, budget = 5000000 },
]
agents = [
  { name = "render", count = 8, on = "nodes", caps = "render", rate = [300, 800], burst = 8, read_kib = [[8, 100]] },
  { name = "bot", count = 1, on = "bots", caps = "bot", pattern = "scatter", run = 1, read_kib = [[2, 100]], rate = [RATE, RATE], burst = 32, tricks = ["split"], split = 700 },
]
[pass]
checks = ["count_bound", "bytes_match", "entitled_served"]
"""

with tempfile.TemporaryDirectory() as top:
    scenario, report = Path(top, "dispatcher.toml"), Path(top, "out/report.json")
    scenario.write_text(SCENARIO.replace("RATE", "700" if "--control" in sys.argv else "7000"))
    lab = Path(sys.argv[1]).with_name("countdown-lab")
    subprocess.run([lab, "run", scenario, "--out", report.parent], capture_output=True)
    if not report.exists():
        print("set-up failed: the lab made no report")
        sys.exit(2)
    waits = json.loads(report.read_text())["wait_ms"]
is_right = waits["p99"] is not None and waits["p99"] < 1000
print(f"{'right' if is_right else 'BUG'}: waits in ms, where None is a miss: {waits}")
sys.exit(not is_right)
