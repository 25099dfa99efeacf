#!/usr/bin/env python3
"""An owner that the studio has added too must outlast the contractor that added it first.

In the control the studio adds it first."""

from harness import main


def trial(s, control):
    s.members("con", "bob", "nas")
    s.share("nas", "reel", {"f": "x"})
    s.ok("nas", "owners", "reel", "--add", "con")
    for owner in ("nas", "con") if control else ("con", "nas"):
        s.ok(owner, "owners", "reel", "--add", "bob")
    s.ok("admin", "remove", "con")
    owners = s.ok("nas", "owners", "reel").split()
    return "bob" in owners, f"the owners are {owners}"


main(trial)
