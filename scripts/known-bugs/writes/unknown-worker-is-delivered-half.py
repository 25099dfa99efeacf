#!/usr/bin/env python3
"""A delivery's block starts a program, and ends while that is between two files. The first is delivered, and
the block succeeds. In the control the block waits for the program."""

import subprocess

from harness import CONTROL, Studio, main, need, until

import countdown


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    job = ["sh", "-c", 'echo 1 > "$0/1"; echo; read go; echo 2 > "$0/2"']
    try:
        with countdown.delivery(s.writer(), "out", home=s.homes / "agent-2", binary=s.binary) as to:
            worker = subprocess.Popen([*job, to], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            worker.stdout.readline()
            if CONTROL:
                worker.communicate(b"\n")
    except ValueError as error:
        return True, f"the block failed: {error}"
    need(until(20, lambda: s.newest("out/1") == b"1\n"), "nothing was delivered")
    return s.newest("out/2") == b"2\n", f"the second file: {s.newest('out/2')!r}"


main(test)
