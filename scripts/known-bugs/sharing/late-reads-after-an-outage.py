#!/usr/bin/env python3
"""Plays scenarios/short/fan-out.toml, in which all grantors lose power, with the lab that lies beside the binary.
No second is excused, and at most 0.1% of the reads that have a majority in reach may take 200 ms.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

lab = Path(sys.argv[1]).with_name("countdown-lab")
scenario = Path(__file__).resolve().parents[3] / "scenarios/short/fan-out.toml"
with tempfile.TemporaryDirectory() as out:
    subprocess.run([lab, "run", scenario, "--out", out], capture_output=True)
    reach = json.loads((Path(out) / "report.json").read_text())["in_reach"]
is_late = reach["late_or_refused_pct"] > 0.1
print("BUG:" if is_late else "right:", f"{reach['late']} of {reach['reads']} reads were late")
sys.exit(is_late)
