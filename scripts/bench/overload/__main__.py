"""Measures whether overload feeds itself: `python3 scripts/bench overload target/release`.

32 on-demand mirrors share two cores, and pay for each TCP segment as small cloud machines do.
32 jobs read 1 KiB at a time. A first run finds the most that warm mirrors serve within 200 ms.
A second offers them three times that, and a third offers cold ones 0.7 times. Both end at 0.35.
Exits 1 if a phase serves under half of what it could. Needs root, gcc, six idle cores and 24 GiB.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

MACHINES = 32
PACKET_US = 25
# New mirrors first copy their own files. They have every core for that, and the load waits.
LEAD_S = 6
CORES = sorted(os.sched_getaffinity(0))
SERVERS, GRANTORS, READERS = CORES[:2], CORES[2:3], CORES[3:]


class Phase(NamedTuple):
    rate: float
    seconds: int


def scenario(phases: list[Phase], seed: int) -> str:
    base = min(phase.rate for phase in phases)
    text, start = Path(__file__).with_name("scenario.toml").read_text(), LEAD_S
    for rate, seconds in phases:
        text += f'[[phases]]\nname = "p{start}"\nfrom_s = {start}\nuntil_s = {start + seconds}\n'
        if rate > base:
            text += f'[[events]]\ndo = "surge"\ntarget = "render"\nvalue = {rate / base}\n'
            text += f"at_s = {start}\nfor_s = {seconds}\n"
        start += seconds
    agents = f"rate = [{base / MACHINES}, {base / MACHINES}]\nstart_s = {LEAD_S}\n"
    text = text.replace("[[agents]]\n", f"[[agents]]\n{agents}")
    return f"seed = {seed}\nduration_s = {start}\n{text}"


def pin_servers() -> None:
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            if "serve" in (thread / "cmdline").read_text().split("\0"):
                os.sched_setaffinity(int(thread.name), SERVERS)


def play(args: argparse.Namespace, work: Path, phases: list[Phase]) -> dict[str, Any]:
    run = Path(tempfile.mkdtemp(dir=work))
    (run / "scenario.toml").write_text(scenario(phases, args.seed))
    cores = {"SERVER_CORES": SERVERS, "GRANTOR_CORES": GRANTORS, "ALL_CORES": CORES}
    env = os.environ | {name: ",".join(map(str, it)) for name, it in cores.items()}
    env |= {"LD_PRELOAD": str(work / "cost.so"), "PACKET_US": str(PACKET_US)}
    command = [args.programs / "countdown-lab", "run", run / "scenario.toml", "--scratch", run]
    command += ["--out", run / "out", *["--no-on-demand"] * args.no_on_demand]
    lab = subprocess.Popen(
        command, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    printed = ""
    for line in lab.stdout or ():
        printed += line
        if line.startswith(f"{LEAD_S - 1} s: "):
            pin_servers()
    lab.wait()
    if not (run / "out/report.json").exists():
        print(printed[-2000:])
        sys.exit(2)
    return json.loads((run / "out/report.json").read_text())


def in_time(period: dict[str, Any]) -> float:
    return period["reads"] * (1 - (period["late_pct"] or 0) / 100)


def measure(name: str, args: argparse.Namespace, work: Path, phases: list[Phase]) -> list[float]:
    """Gives the reads a second that each phase served in time."""
    report, rates = play(args, work, phases), []
    for (_, seconds), period in zip(phases, report["phases"], strict=True):
        rates.append(in_time(period) / seconds)
        print(
            f"{name}: {rates[-1]:6.0f} of {period['reads'] / seconds:6.0f} a second in time,",
            f"{period['cache_miss_pct'] or 0:.1f}% misses",
        )
    seconds = report["seconds"][LEAD_S:]
    print("  thousands in time, each second:", *(round(in_time(it) / 1000) for it in seconds))
    print(
        f"  the generator was {report['generator_late_ms']['p99']:.0f} ms late at p99", flush=True
    )
    return rates


def judge(args: argparse.Namespace, work: Path) -> bool:
    ramp = [Phase(1000 * rate, 5) for rate in (3, 6, 10, 14, 18, 22, 27, 33, 40, 48)]
    peak = args.peak or max(measure("ramp", args, work, ramp))
    warm_up = [Phase(peak * part, 7) for part in (0.1, 0.2, 0.35, 0.5)]
    runs = {"warm": [*warm_up, Phase(3 * peak, 8)], "cold": [Phase(0.7 * peak, 15)]}
    holds = True
    for name in [args.only] if args.only else runs:
        phases = [*runs[name], Phase(0.35 * peak, 6)]
        served = zip(phases[-2:], measure(name, args, work, phases)[-2:], strict=True)
        holds &= all(rate >= min(phase.rate, peak) / 2 for phase, rate in served)
    return holds


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("programs", type=Path, help="the folder of countdown and countdown-lab")
    parser.add_argument("--peak", type=float, help="take this from an earlier run")
    parser.add_argument("--only", choices=["warm", "cold"])
    parser.add_argument("--no-on-demand", action="store_true", help="use the full copies alone")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if len(READERS) < 3:
        parser.error("it needs six cores")
    if os.getpid() != 1:
        alone = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*alone, sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as work:
        source = Path(__file__).with_name("packet-cost.c")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24g", "none", work], check=True)
        try:
            build = ["gcc", "-O1", "-shared", "-fPIC", "-o", f"{work}/cost.so", source, "-ldl"]
            subprocess.run(build, check=True)
            os.sched_setaffinity(0, READERS)
            return int(not judge(args, Path(work)))
        finally:
            subprocess.run(["umount", "--lazy", work], check=False)


sys.exit(main())
