#!/usr/bin/env python3
"""A job's folder holds the `.nfs...` name of a deleted file. `put` sends it, and exits with 2 for
a conflict that there is not. The control has no such name."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    name = "b" if CONTROL else ".nfs000000000123abcd00000001"
    done = s.put(s.writer(), "out", {"a": b"a", name: b"x"})
    return done.returncode == 0, f"`put`: {why(done)}"


main(test, peers=1)
