#!/usr/bin/env python3
"""A receiver is killed before it has published a file. The owner copies that file to another name,
deletes the first, revokes the writer and shares. The control moves the file instead."""

import shutil
import signal

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    folder, cap = s.receiving(), s.writer()
    s.confirmed(cap, "out/first", b"confirmed")
    kill = s.inject("peer-1", "fsync:signal=KILL", "-P", s.homes / "peer-1/library/bound")
    put = s.spawn(s.line("agent-2", "put", cap, s.local(b"late"), "--path", "out/f"), "put")
    need(until(20, lambda: kill.poll() is not None), "the receiver was not killed")
    put.send_signal(signal.SIGKILL)
    (shutil.move if CONTROL else shutil.copy)(folder / "out/f", folder / "out/g")
    (folder / "out/f").unlink(missing_ok=True)
    s.start("peer-1")
    s.ok("peer-1", "revoke", cap, "--wait")
    s.ok("peer-1", "share", folder, "--name", "show")
    got = s.newest("out/g")
    return got != b"late", f"after `revoke --wait` and `share`, a reader gets {got!r}"


main(test)
