#!/usr/bin/env python3
"""`share` says that a folder is behind. The manual says to fetch with `get --delete`, so that must work.
In the control the folder fetches before it shares.
"""

from harness import CONTROL, fill, frames, main, need, why


def test(s):
    ann = fill(s.top / "ann", frames("sh010", 4) | {"cut.mov": b"old cut"})
    s.shared("peer-1", ann)
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    ben = fill(s.fetch("peer-2", s.top / "ben"), frames("sh020", 1))
    s.shared("peer-1", fill(ann, {"cut.mov": b"new cut"}), "--wait")
    if not CONTROL:
        need(
            b"behind" in s.share("peer-2", ben, "--wait").stderr, "the folder is not called behind"
        )
    cap = s.ok("peer-2", "grant", "show", "--to", "peer-2", "--reads", 1000)
    done = s.run("peer-2", "get", cap, ben, "--delete")
    return (ben / "cut.mov").read_bytes() == b"new cut", f"`get --delete`: {why(done)}"


main(test)
