#!/usr/bin/env python3
"""A program has a published file open for writing, and its folder is renamed under a watch.

The newest version must have the file under one of its names. In the control it is not open.
"""

from harness import CONTROL, fill, main, need, until


def test(s):
    folder = fill(s.top / "show", {name: b"plate" for name in ["a", "b", "old/db", "old/done"]})
    s.watch("peer-1", folder)
    with open(folder / "old/db", "rb" if CONTROL else "r+b"):
        (folder / "old").rename(folder / "new")
        need(until(20, lambda: s.cat(s.grant("peer-1"), "new/done").stdout), "it is not published")
        cap = s.grant("peer-1")
        names = [name for name in ["old/db", "new/db"] if s.cat(cap, name).returncode != 3]
    return bool(names), f"the newest version has it as {names}"


main(test, peers=1)
