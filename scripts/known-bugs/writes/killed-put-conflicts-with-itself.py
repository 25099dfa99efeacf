#!/usr/bin/env python3
"""An artist's `put --replace` of her fetched folder is killed just after its commit. She edits the file again, and repeats
the command. It is refused as a conflict with herself, and tells her to move her file away and redo the change.
The control lets the first `put` end."""

import signal
import time

from harness import CONTROL, Studio, main, need, said, until


def test(s: Studio) -> tuple[bool, str]:
    copy, _ = s.artists()
    command = "put", "show", copy / "plates", "--path", "plates", "--replace"
    (copy / "plates/1").write_bytes(b"her first edit")
    slow = s.inject("peer-1", "rename,renameat,renameat2:delay_exit=700000")
    put = s.spawn(s.line("agent-1", *command), "put")
    need(
        until(40, lambda: (s.top / "show/plates/1").read_bytes() == b"her first edit", 0.01),
        "nothing arrived",
    )
    if not CONTROL:
        put.send_signal(signal.SIGKILL)
    need((put.wait(30) == 0) == CONTROL, "the kill came too late")
    slow.terminate()
    time.sleep(1)
    (copy / "plates/1").write_bytes(b"her second edit")
    done = s.run("agent-1", *command)
    return s.newest("plates/1") == b"her second edit", f"the second `put`: {said(done)}"


main(test)
