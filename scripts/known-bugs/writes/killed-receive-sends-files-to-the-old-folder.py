#!/usr/bin/env python3
"""An owner moves the receiving to a new folder, and adds a path, with one `receive`. The command is killed after it has told the
group, and before it has saved the folder. Deliveries for the new path are then confirmed into the old folder, which was never
to take them. The control does not kill the command."""

import subprocess

from harness import CONTROL, Studio, main, need, said, system


def test(s: Studio) -> tuple[bool, str]:
    old, new = s.receiving(None, "--path", "a"), s.top / "new"
    system("cp", "-a", old, new)
    s.ok("peer-1", "share", new, "--name", "show")
    lock = s.homes / "peer-1/receiving.lock"
    kill = (
        []
        if CONTROL
        else ["strace", "-f", "-o", "/dev/null", "-P", lock, "-e", "inject=openat:signal=KILL"]
    )
    moved = subprocess.run(
        kill + s.line("peer-1", "receive", "show", "--folder", new, "--path", "b"),
        capture_output=True,
    )
    need((moved.returncode == 0) == CONTROL, f"`receive`: {said(moved)}")
    done = s.put(s.writer("b"), "b/f", b"frame")
    places = [it.name for it in (old, new) if (it / "b/f").exists()]
    return (
        old.name not in places,
        f"the frame is in {places}, and `{old.name}` is the old folder; `put`: {said(done)}",
    )


main(test)
