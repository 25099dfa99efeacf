#!/usr/bin/env python3
"""The owner takes a tool's executable bit away by mistake. `get --delete` is killed just after it has done the same.

The owner puts the bit back. Each later `get --delete` takes the copy's mode for the user's own, and exits with 0.

Control: `get` is not killed.
"""

import os
import subprocess

from harness import CONTROL, Studio, main, need


def test(s: Studio) -> tuple[bool, str]:
    def publish(mode: int) -> None:
        (folder / "tool").chmod(mode)
        s.ok("peer-1", "share", folder, "--name", "show", "--allow-revert")

    folder, copy = s.show({"tool": b"tool", "notes": b"notes"}), s.top / "copy"
    publish(0o755)
    update = "get", s.grant("peer-1", "--follow"), copy, "--delete"
    s.ok("agent-1", *update)

    publish(0o644)
    killer = (
        [] if CONTROL else ["strace", "-f", "-o", os.devnull, "-e", "inject=utimensat:signal=KILL"]
    )
    subprocess.run([*killer, *s.line("agent-1", *update)], capture_output=True)
    need(not (copy / "tool").stat().st_mode & 0o100, "it was killed too early")

    publish(0o755)
    done, mode = s.run("agent-1", *update), (copy / "tool").stat().st_mode & 0o777
    return bool(
        done.returncode or mode & 0o100
    ), f"get exits {done.returncode}, and the tool has the mode {mode:o}"


main(test)
