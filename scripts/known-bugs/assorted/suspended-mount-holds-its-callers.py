#!/usr/bin/env python3
"""A mount's process is suspended. A program that opens a file in it gets neither bytes nor an error.

Control: the mount is not suspended.
"""

import signal

from harness import CONTROL, Studio, main, until


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"cut"})
    place = s.mounted(s.count(9))
    mount = s.started[-1]
    mount.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
    cat = s.spawn(["cat", place / "cut"], "cat")
    has_ended = until(15, lambda: cat.poll() is not None)
    mount.send_signal(signal.SIGCONT)
    return has_ended, "`cat` has ended" if has_ended else "`cat` still waits after 15 s"


main(test)
