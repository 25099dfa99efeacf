#!/usr/bin/env python3
"""Two separate files of a share have equal bytes and times. In a `cp -a` of a mirror's `newest`
tree, saving one changes the other.

Control: the copy is made with `cp -r`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"a": b"notes", "b": b"notes"})
    for name in "ab":
        os.utime(show / name, (1000, 1000))
    s.show({})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    tree = s.homes / "peer-2/mirrors/show/newest"
    need(until(20, lambda: all((tree / it).exists() for it in "ab")), "no tree")
    s.system("cp", "-r" if CONTROL else "-a", f"{tree}/.", s.top / "copy")
    other = (fill(s.top / "copy", {"a": b"edit"}) / "b").read_bytes()
    return other == b"notes", f"the other file has {other!r}"


main(test, peers=2)
