#!/usr/bin/env python3
"""An owner that is no mirror copies a file without its date. Another takes it back and prunes.

The file must not come back when the first shares again. In the control it stays a mirror.
"""

from harness import CONTROL, fill, main, why


def test(s):
    ann = fill(s.top / "ann", {"a.exr": b"a" * 900, "b.exr": b"b" * 900})
    bob = s.top / "bob"
    s.ok("peer-1", "share", ann, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.system("cp", "-a", ann, bob)
    s.ok("peer-2", "share", bob, "--name", "show", "--wait")
    s.ok("peer-1", "share", ann, "--name", "show", "--wait")
    if not CONTROL:
        s.ok("peer-1", "mirror", "remove", "show", "--to", "peer-2")
    s.ok("peer-1", "share", fill(ann, {"bid.pdf": b"private"}), "--name", "show", "--wait")
    s.system("cp", ann / "bid.pdf", bob)
    (ann / "bid.pdf").unlink()
    s.ok("peer-1", "share", ann, "--name", "show", "--wait")
    s.ok("peer-1", "prune", "show", "--keep", 1)
    done = s.run("peer-2", "share", bob, "--name", "show")
    got = s.cat(s.grant("peer-1"), "bid.pdf").stdout
    return got != b"private", f"`share`: {why(done)}; the newest bid.pdf is {got!r}"


main(test, peers=2)
