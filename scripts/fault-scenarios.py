#!/usr/bin/env python3
"""Plays the fault scenarios with one seed, and prints two lines for each.

Usage: scripts/fault-scenarios.py SEED [NAME...], after `cargo build --release`. Reports stay in
target/scenarios. It wants an otherwise idle machine with 32 cores, and exits 0 if all passed.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

NAMES = ["studio", "refill-storm", "deep-tree", "fan-out", "hostile", "laptops", "hopping"]
ROOT = Path(__file__).resolve().parent.parent


def figures(report):
    wait, refills, leak = report["wait_ms"], report["refills"], report["leak"]
    cores = sum(role["cores_used"] for role in report["per_core"].values())
    return (
        f"{report['reads_per_s']:.0f} reads/s p99 {wait['p99']} missed {report['misses']};"
        f" {refills['per_s']:.0f} refills/s p99 {refills['p99_ms']};"
        f" revoke {report['revoke_wait_ms']['p99']}; leak {leak['max_per_leaf']}/{leak['total']};"
        f" lost {report['lost_budget']}; late {report['generator_late_ms']['p99']};"
        f" cores {cores:.1f}"
    )


def run_lab(command):
    """Returns the lab's exit code and the end of its errors."""
    lab = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
    return lab.returncode, lab.stderr[-200:]


def play(name, seed):
    out = ROOT / f"target/scenarios/{name}-{seed}"
    (out / "report.json").unlink(missing_ok=True)
    lab, scenario = ROOT / "target/release/countdown-lab", ROOT / f"scenarios/{name}.toml"
    load = os.getloadavg()[0]
    code, errors = run_lab([lab, "run", scenario, "--seed", seed, "--out", out])
    if not (out / "report.json").exists():
        print(f"{name} {seed}: no report: {errors}", flush=True)
        return False
    report = json.loads((out / "report.json").read_text())
    others = [
        f"{check} {report['checks'][check]} ({'; '.join(report['details'][check]['wrongs'])[:110]})"
        for check in report["checks"]
        if report["checks"][check] != "pass"
    ]
    verdict = "pass" if code == 0 else ", ".join(others[:3]) or errors
    print(f"{name} {seed}: {verdict}")
    print(f"  {figures(report)}; load before {load:.0f}", flush=True)
    return code == 0


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    passed = [play(name, sys.argv[1]) for name in sys.argv[2:] or NAMES]
    sys.exit(not all(passed))
