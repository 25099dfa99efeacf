"""Times every way to read, on loopback or over a long link, beside nginx, rclone and rsync.

    cargo build --release --workspace --bins --example print-files
    python3 scripts/bench tools FOLDER [--far] [TOOLS:INPUTS]...

A row such as `nginx,mount:big,frames` runs each of those tools on each of those inputs.

Tools   cat, get, gateway (read by curl), python, rust, mount, mount4 (read by four threads),
        follow (a mount that follows); nginx (over TLS, read by curl), rclone and rclone4 (its
        mount), rclone-copy, rsync (not encrypted), local (the page cache)
Inputs  big (2 GiB, or 256 MiB if far), frames (100 of 12 MB, or 24 if far), uneven (100 frames of
        2 to 14 MB, or 36), small (10,000 of 4 to 32 KiB), few (200 of those), mixed (400 of
        256 bytes to 8 MiB), start (one small file, timed from the start of `delegate`)

Tools and builds take turns. Each first has an untimed run in which every byte is compared, and
copies are compared after every run. Copies go to tmpfs. FOLDER keeps the inputs, up to 5.4 GB.
The studio gets a third of the cores, and its processor time includes the long link's.
It runs in namespaces of its own, and needs root, cc, curl, nginx, openssl, rclone and rsync.
An rclone that lacks --webdav-pacer-min-sleep, as 1.60 does, pauses 10 ms for each file.
"""

import argparse
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from importlib.util import find_spec
from pathlib import Path

import inputs
from report import Runs, describe, summary
from sites import PORTS, Build, Site, connect
from tools import OTHERS, OURS, Run

RUNNING = "nginx,rclone,gateway,python,mount"
BOTH = [f"{RUNNING},cat,get,rsync:big", f"{RUNNING},rust,get:frames", "nginx,cat,mount,get:start"]
NEAR = [*BOTH, f"{RUNNING},rust,follow,get,rsync:small", f"{RUNNING},get,rsync:mixed"]
FAR = [*BOTH, f"{RUNNING}:few", f"{RUNNING}:uneven", "get,rsync:small"]
ALWAYS_NEEDED = ["cc", "curl", "ip", "openssl"]
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def needs(tools: list[str]) -> set[str]:
    servers = {it for it in PORTS for tool in tools if tool.startswith(it)}
    return servers | {"fsspec"} if "python" in tools else servers


def parse() -> argparse.Namespace:
    plain = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=plain)
    add = parser.add_argument
    add("folder", type=lambda it: Path(it).resolve())
    add("rows", nargs="*", metavar="TOOLS:INPUTS")
    add("--build", action="append", help="'BINARY [VARIABLE=value]...', once for each to compare")
    add("--far", action="store_true", help="put the long link between the reader and the studio")
    add("--round-trip", type=float, default=40, help="of the long link, in ms")
    add("--mbit-s", type=float, default=1000, help="of the long link")
    add("--only", metavar="INPUTS", help="keep just the rows of these inputs")
    add("--runs", type=int, default=3)
    add("--no-check", action="store_true", help="leave out the untimed run")
    add("--wrap", default="", help="a command, such as perf, to put before Countdown's reader")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    rows = [row.partition(":") for row in args.rows or (FAR if args.far else NEAR)]
    args.rows = [(tools.split(","), name) for tools, _, names in rows for name in names.split(",")]
    args.rows = [row for row in args.rows if not args.only or row[1] in args.only.split(",")]
    for tools, name in args.rows:
        for unknown in {*tools} - {*OURS, *OTHERS} | {name} - {*inputs.SHAPES}:
            parser.error(f"`{unknown}` is no tool or input; see --help")
    needed = {*ALWAYS_NEEDED, *(it for tools, _ in args.rows for it in needs(tools))}
    if lacking := sorted(it for it in needed if not (shutil.which(it) or find_spec(it))):
        if args.rows or {*lacking} & {*ALWAYS_NEEDED}:
            parser.error(f"it needs {', '.join(lacking)}; install that")
        print(f"= rows that need {', '.join(lacking)} are left out, as that is not installed")
        has = [it for it in [*OURS, *OTHERS] if not needs([it]) & {*lacking}]
        args.rows = [([it for it in tools if it in has], name) for tools, name in args.rows]
    return args


def play(tool: str, run: Run) -> dict[str, float]:
    build, share = run.build, run.input.name
    shutil.rmtree(build.folder / "agent-1/cache/blocks", ignore_errors=True)
    if tool in OTHERS:
        OTHERS[tool](run)
    elif share == "start":
        delegate = ["delegate", build.grant(share, "--to=agent-2", "--reads=100"), "--to=agent-1"]
        with run.timed("delegate s"):
            done = run.reader.run(*build.env("agent-2"), build.binary, *delegate, "--reads=20")
        run.cap, began = done.stdout.split()[0], run.ended - run.figures["delegate s"]
        OURS[tool](run)
        return {"s": run.ended - began, "delegate s": run.figures["delegate s"]}
    else:
        follow = ["--follow"] if tool == "follow" else []
        run.cap = build.grant(share, "--to=agent-1", "--passes=2", *follow)
        OURS[tool](run)
        run.figures["units"] = build.revoke(run.cap)
    return run.figures


def measure(args: argparse.Namespace) -> bool:
    """Tells whether every tool worked. One that fails stops no other."""
    here, cores = Path(__file__).resolve().parent, sorted(os.sched_getaffinity(0))
    third = max(1, len(cores) // 3)
    studio, reader, builds = Site(cores[:third]), Site(cores[third:] or cores), {}
    for number, label in enumerate(args.build or ["target/release/countdown"]):
        binary, *variables = shlex.split(label)
        words = shlex.join([os.path.abspath(binary), *variables])
        builds[label] = Build(words, args.inside / f"cluster-{number}", studio)
    os.chdir(args.inside)
    studio.run("mkdir", "inputs", "out", "mnt")
    # Read-only, so that `share` leaves no record in it for the next run.
    studio.run("mount", "--bind", "--read-only", args.folder, "inputs")
    studio.run("mount", "--types=tmpfs", "out", "out")
    for program in "long-link", "read-files":
        studio.run("cc", "-O2", "-pthread", "-o", program, here / f"{program}.c")
    connect(studio, reader, (args.round_trip, args.mbit_s) if args.far else None)

    print(f"= median/worst of {args.runs} runs")
    is_whole = True
    # All are made first, as rclone's server would not see a folder that appears later.
    made = {name: inputs.make(args.folder, name, args.far) for _, name in args.rows}
    for tools, name in args.rows:
        read = made[name]
        results: dict[tuple[str, str], Runs] = {
            (tool, label): []
            for tool in tools
            for label in [*builds][: None if tool in OURS else 1]
            if tool != "rust" or builds[label].example.exists()
        }
        for checks in [True] * (not args.no_check) + [False] * args.runs:
            for (tool, label), runs in [*results.items()]:
                run = Run(studio, reader, builds[label], read, checks, shlex.split(args.wrap))
                try:
                    figures = play(tool, run)
                except SystemExit as failure:
                    print(f"= {tool}:{name} FAILED: {' '.join(str(failure).split())[-160:]}")
                    del results[tool, label]
                    is_whole = False
                    continue
                runs += [] if checks else [figures]
        for (tool, label), runs in results.items():
            which = f"  [{label}]" if tool in OURS and len(builds) > 1 else ""
            print(f"{tool + ':' + name:18}{describe(read, runs)}{which}", flush=True)
        first = {tool: runs for (tool, label), runs in results.items() if label == [*builds][0]}
        print("=", summary(read, first), flush=True)
    return is_whole


def main() -> int:
    args = parse()
    if args.inside:
        return 0 if measure(args) else 1
    args.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.folder) as top:
        env = {"COUNTDOWN_LOG": "off", "COUNTDOWN_RUNTIME_DIR": f"{top}/runtime", **os.environ}
        again = [sys.executable, *sys.argv, f"--inside={top}"]
        command = ["setpriv", "--pdeathsig=KILL", *NAMESPACES, *again]
        direct = {"no_proxy": "*", "NO_PROXY": "*"}
        return subprocess.call(command, stdin=subprocess.DEVNULL, env=env | direct)


sys.exit(main())
