"""Measures what is served in time under overload: `scripts/bench overload target/release`.

12 mirrors share one core, and pay for each TCP segment as small cloud machines do. Each case has
another limit, and is offered half its peak, the peak, and twice and four times that. Exits 1 if a
phase serves under half of what it could. Needs root, gcc, eight idle cores and 24 GiB.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from string import Template
from typing import Any, NamedTuple

PACKET_US = 25
# New mirrors first copy their own files. They have every core for that, and the load waits.
LEAD_S = 3
CORES = sorted(os.sched_getaffinity(0))
SERVERS, GRANTORS, READERS = CORES[:1], CORES[1:3], CORES[3:]


class Phase(NamedTuple):
    times_peak: float
    seconds: int


SURGES = [Phase(*it) for it in [(0.5, 3), (1, 3), (2, 5), (4, 4), (0.5, 5)]]


class Case(NamedTuple):
    # Reads a second, on cores of about 3 GHz.
    peak: int
    jobs: int = 12
    kib: int = 1
    servers: str = ""
    copies: str = "12"
    shots: int = 10
    grantors_ms: int = 0
    # What a segment costs the grantors, which then share one core.
    grantor_packet_us: int = 0
    is_pinned: bool = True
    phases: list[Phase] = SURGES


COLD = Case(26_000, servers=", on_demand_gib = 1", copies="[2, 3]", phases=[Phase(0.7, 10)])
CASES = {
    "processors": Case(26_000),
    "processors-crowd": Case(7_000, jobs=200),
    "links": Case(7_000, kib=16, servers=", up_mbit = 100", is_pinned=False),
    "links-crowd": Case(7_000, jobs=200, kib=16, servers=", up_mbit = 100", is_pinned=False),
    "grantors": Case(10_000, grantors_ms=40, is_pinned=False),
    "grantors-full": Case(7_000, grantor_packet_us=250, is_pinned=False),
    "cold": COLD,
}


def scenario(case: Case, seed: int) -> str:
    least = min(phase.times_peak for phase in case.phases)
    text, start = Path(__file__).with_name("scenario.toml").read_text(), LEAD_S
    for times, seconds in case.phases:
        text += f'[[phases]]\nname = "p{start}"\nfrom_s = {start}\nuntil_s = {start + seconds}\n'
        if times > least:
            text += f'[[events]]\ndo = "surge"\ntarget = "render"\nvalue = {times / least}\n'
            text += f"at_s = {start}\nfor_s = {seconds}\n"
        start += seconds
    rate = case.peak * least / case.jobs
    words = {"seed": seed, "duration": start, "lead": LEAD_S, "low": 0.7 * rate, "high": 1.3 * rate}
    return Template(text).safe_substitute(case._asdict() | words)


def pin_servers(run: Path) -> None:
    for thread in Path("/proc").glob("[0-9]*/task/*"):
        with contextlib.suppress(OSError):
            words = (thread / "cmdline").read_text()
            if "serve" in words.split("\0") and str(run) in words and "servers-" in words:
                os.sched_setaffinity(int(thread.name), SERVERS)


def play(args: argparse.Namespace, work: Path, case: Case) -> dict[str, Any]:
    run = Path(tempfile.mkdtemp(dir=work))
    (run / "scenario.toml").write_text(scenario(case, args.seed))
    grantors = GRANTORS[:1] if case.grantor_packet_us else GRANTORS
    cores = {"SERVER_CORES": SERVERS, "GRANTOR_CORES": grantors, "ALL_CORES": CORES}
    env = os.environ | {name: ",".join(map(str, it)) for name, it in cores.items()}
    env |= {"LD_PRELOAD": str(work / "cost.so"), "PACKET_US": str(PACKET_US * case.is_pinned)}
    env["GRANTOR_PACKET_US"] = str(case.grantor_packet_us)
    command = [args.programs / "countdown-lab", "run", run / "scenario.toml", "--scratch", run]
    command += ["--out", run / "out"]
    lab = subprocess.Popen(
        command, env=env, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    printed = ""
    for line in lab.stdout or ():
        printed += line
        if case.is_pinned and line.startswith(f"{LEAD_S - 1} s: "):
            pin_servers(run)
    lab.wait()
    if not (run / "out/report.json").exists():
        print(printed[-2000:])
        sys.exit(2)
    return json.loads((run / "out/report.json").read_text())


def in_time(period: dict[str, Any]) -> float:
    return period["reads"] * (1 - (period["late_pct"] or 0) / 100)


def group(period: dict[str, Any], name: str) -> dict[str, Any]:
    return period["groups"].get(name, {"reads": 0, "late_pct": 0})


def measure(name: str, args: argparse.Namespace, work: Path) -> bool:
    """Prints thousands of reads a second. Says whether each phase served half of what it could."""
    case = CASES[name]._replace(peak=round(CASES[name].peak * args.scale))
    report, holds, phases = play(args, work, case), True, []
    for (times, seconds), period in zip(case.phases, report["phases"], strict=True):
        jobs = group(period, "render")
        holds &= in_time(jobs) / seconds >= min(times, 1) * case.peak / 2
        phases.append(f"{in_time(jobs) / seconds / 1000:.1f}/{jobs['reads'] / seconds / 1000:.1f}")
    each = (round(in_time(group(it, "render")) / 1000) for it in report["seconds"][LEAD_S:])
    calm = [group(it, "calm")["wait_ms"]["p99"] or float("inf") for it in report["phases"]]
    print(f"{name}: in time/offered", *phases, "\n  each second", *each)
    print("  calm jobs' p99", *(f"{it:.0f}" for it in calm), end="; ")
    print(f"generator {report['generator_late_ms']['p99']:.0f} ms late", flush=True)
    return holds


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("programs", type=Path, help="the folder of countdown and countdown-lab")
    parser.add_argument("cases", nargs="*", help=f"of {', '.join(CASES)}; by default all")
    parser.add_argument("--scale", type=float, default=1, help="multiplies each case's peak")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if len(CORES) < 8 or not set(args.cases) <= set(CASES):
        parser.error("it needs eight cores, and cases that it knows")
    if os.getpid() != 1:
        alone = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvp("unshare", [*alone, sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory() as work:
        source = Path(__file__).with_name("packet-cost.c")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=24g", "none", work], check=True)
        try:
            build = ["gcc", "-O1", "-shared", "-fPIC", "-o", f"{work}/cost.so", str(source), "-ldl"]
            subprocess.run(build, check=True)
            os.sched_setaffinity(0, READERS)
            held = [measure(name, args, Path(work)) for name in args.cases or CASES]
            return int(not all(held))
        finally:
            subprocess.run(["umount", "--lazy", work], check=False)


sys.exit(main())
