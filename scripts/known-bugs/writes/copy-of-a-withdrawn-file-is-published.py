#!/usr/bin/env python3
"""A folder that is behind copies a withdrawn file to a new name. `share` publishes the copy. The
control renames the file."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show, old = fill(s.top / "show", {"bid": b"private", "a": b"a" * 9, "b": b"b"}), s.top / "old"
    s.ok("peer-1", "share", show, "--name", "show")
    s.system("cp", "-a", show, old)
    (show / "bid").unlink()
    s.ok("peer-1", "share", show, "--name", "show")
    s.system("mv" if CONTROL else "cp", old / "bid", old / "offer")
    done = s.run("peer-1", "share", old, "--name", "show")
    return s.newest("offer") != b"private", f"`share`: {why(done)}"


main(test, peers=1)
