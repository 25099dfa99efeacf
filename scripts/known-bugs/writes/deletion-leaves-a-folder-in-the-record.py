#!/usr/bin/env python3
"""A second owner shares a new folder, and an artist deletes its only file. The next `share` of the receiver's
folder deletes the emptied folder. In the control the artist has added that folder."""

from harness import CONTROL, Studio, fill, main, need


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    take = {"plates/take/frame": b"frame"}
    if CONTROL:
        s.ok("agent-1", "submit", fill(ana, take))
    else:
        s.ok("peer-2", "share", fill(s.second_owner(), take), "--name", "show")
    s.ok("agent-1", "get", "show", ana, "--delete")
    (ana / "plates/take/frame").unlink()
    s.ok("agent-1", "submit", ana, "--delete")
    need("take/" in s.listed(), "the emptied folder stays at first")
    s.ok("peer-1", "share", s.top / "show", "--name", "show")
    return "take/" in s.listed(), f"the share has {s.listed()}"


main(test, peers=2)
