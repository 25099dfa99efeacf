#!/usr/bin/env python3
"""Times one-file versions of a large share, from the owner to a mirror, a mount and a copy.

    python3 scripts/bench versions target/release/countdown FOLDER [--mirror] [--mount] [--copy]

FOLDER is changed and then put back. Make it with the `measure make` example of `crates/content`.
"""

import argparse
import json
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

VERSIONS = 8


def until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 600
    while not is_done():
        assert time.monotonic() < deadline, "it never arrived"
        time.sleep(0.002)


def stored_bytes(home: Path) -> int:
    return sum(path.stat().st_size for path in (home / "library").rglob("*") if path.is_file())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("folder", type=Path)
    for reader in ["mirror", "mount", "copy"]:
        parser.add_argument(f"--{reader}", action="store_true")
    args = parser.parse_args()
    with ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def command(device: str, line: str) -> list[str]:
            return [args.binary, "--home", str(top / device), *line.split()]

        def run(line: str, device: str = "admin") -> str:
            return subprocess.check_output(command(device, line), text=True).strip()

        def start(line: str, device: str) -> None:
            process = subprocess.Popen(command(device, line), stdout=subprocess.PIPE)
            stack.callback(process.wait)
            stack.callback(process.terminate)
            assert process.stdout and process.stdout.readline()

        start(f"up {top} --peers 1 --agents 1", "none")
        share = f"share {args.folder} --name show"
        figures: dict[str, list[float]] = defaultdict(list)
        views: dict[str, Path] = {}
        run(share)
        if args.mirror:
            began = time.monotonic()
            run("mirror add show --to peer-1")
            figures["mirror add, ms"].append((time.monotonic() - began) * 1000)
        if args.mount or args.copy:
            cap = run("grant show --to agent-1 --reads 100m --follow")
        if args.mount:
            views["mount"] = top / "mount"
            start(f"mount {cap} {views['mount']} --foreground", "agent-1")
            # The kernel then knows every name.
            subprocess.run(["du", "-s", views["mount"]], check=True, stdout=subprocess.DEVNULL)
        if args.copy:
            views["copy"] = top / "copy"
            start(f"get {cap} {views['copy']} --watch --delete", "agent-1")

        for number in range(2 * VERSIONS if args.mirror else VERSIONS):
            name, text = f"sh{number:04}/new.exr", f"version {number}"
            (args.folder / name).write_text(text)
            stack.callback((args.folder / name).unlink)
            time.sleep(0.5)
            before, began = stored_bytes(top / "admin"), time.monotonic()
            if number >= VERSIONS:
                run(f"{share} --path {name} --wait")
                figures["share --path --wait, ms"].append((time.monotonic() - began) * 1000)
                continue
            run(f"{share} --path {name}")
            figures["share --path, ms"].append((time.monotonic() - began) * 1000)
            waiting = dict(views)

            def have_all(waiting=waiting, name=name, text=text, began=began) -> bool:
                for reader, view in list(waiting.items()):
                    if (view / name).exists():
                        assert (view / name).read_text() == text
                        figures[f"{reader} has it, ms"].append((time.monotonic() - began) * 1000)
                        del waiting[reader]
                return not waiting

            until(have_all)
            if args.mirror:
                until(lambda: json.loads(run("--json mirror list"))[0]["state"] == "complete")
                figures["mirror has it, ms"].append((time.monotonic() - began) * 1000)
            figures["library, KB"].append((stored_bytes(top / "admin") - before) / 1000)
        if args.mirror:
            nodes = json.loads((top / "cluster.json").read_text())["nodes"]
            pid = next(node["pid"] for node in nodes if node["name"] == "peer-1")
            status = Path(f"/proc/{pid}/status").read_text()
            figures["mirror's peak, MiB"].append(int(status.split("VmHWM:")[1].split()[0]) / 1024)
        for what, values in figures.items():
            print(f"{what:26}", *(f"{value:.0f}" for value in values))


if __name__ == "__main__":
    main()
