#!/usr/bin/env python3
"""A version is tagged while the mirror is off, and a delivery replaces one of its files. In the control the
mirror is on."""

from harness import CONTROL, Studio, main, until, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap = s.writer()
    if not CONTROL:
        s.stop("peer-2")
    s.confirmed(cap, "out", {"cut": b"approved"})
    s.run("peer-1", "tag", "show", "review")
    s.confirmed(cap, "out", {"cut": b"later"})
    if not CONTROL:
        s.start("peer-2")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    until(10, lambda: s.json("peer-1", "tag", "show")[0]["mirrors"])
    done = s.run("peer-1", "revert", "show", "--to", "review")
    return not done.returncode, f"`revert`: {why(done)}"


main(test, peers=2)
