#!/usr/bin/env python3
"""An artist who cannot write the folder's record shares a file, and the lead deletes it. The lead's
`share` keeps it in the share. In the control the artist can write the record. Root can write
anywhere, so a directory in the place of the record's draft stands for the lock."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"a": b"plate a", "b": b"plate b"})
    line = ("share", show, "--name", "show")
    s.ok("peer-1", *line)
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    lock = s.top / "nothing" if CONTROL else show / ".countdown/show/draft"
    lock.mkdir()
    fill(show, {"wrong": b"wrong"})
    s.ok("peer-2", *line)
    lock.rmdir()
    (show / "wrong").unlink()
    done = s.run("peer-1", *line)
    return "wrong" not in s.ok("agent-1", "ls", s.grant("peer-1")), f"`share`: {why(done)}"


main(test, peers=2)
