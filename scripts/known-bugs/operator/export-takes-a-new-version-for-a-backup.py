#!/usr/bin/env python3
"""A mirror has recorded a new version in its store, and stops before it makes that the store's newest. Its
export is refused. In the control the mirror has made both writes."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = s.show({"a": b"first"})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    [pointer] = s.top.glob("**/peer-2/mirrors/show/.countdown-store/manifests/bound/*-newest")
    before = pointer.read_bytes()
    (show / "b").write_bytes(b"second")
    s.ok("peer-1", "share", show, "--name", "show", "--settle", "0", "--wait")
    s.stop("peer-2")
    if not CONTROL:
        pointer.write_bytes(before)
    done = s.run("peer-2", "mirror", "export", "show", s.top / "out")
    return done.returncode == 0, f"`mirror export`: {why(done)}"


main(test, peers=2)
