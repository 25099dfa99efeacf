#!/usr/bin/env python3
"""A delivery's block sends its folder to a program through a pipe, and ends while that is between two files.
The first is delivered, and the block succeeds. In the control the block waits for the program."""

import subprocess

from harness import CONTROL, Studio, main, need, until

import countdown


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    job = ["sh", "-c", 'read to; echo 1 > "$to/1"; echo; read go; echo 2 > "$to/2"']
    try:
        with countdown.delivery(s.writer(), "out", home=s.homes / "agent-2", binary=s.binary) as to:
            worker = subprocess.Popen(job, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
            worker.stdin.write(f"{to}\n".encode())
            worker.stdout.readline()
            if CONTROL:
                worker.communicate(b"\n")
    except ValueError as error:
        return True, f"the block failed: {error}"
    need(until(20, lambda: s.newest("out/1") == b"1\n"), "nothing was delivered")
    return s.newest("out/2") == b"2\n", f"the second file: {s.newest('out/2')!r}"


main(test)
