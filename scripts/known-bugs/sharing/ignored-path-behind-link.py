#!/usr/bin/env python3
"""A line of `.countdownignore` names a path that leads through a link in the folder.

A holder must not read that path. In the control the line names the link's target.
"""

from harness import CONTROL, fill, main


def test(s):
    line = b"/v003/bids" if CONTROL else b"/latest/bids"
    folder = fill(s.top / "show", {"v003/bids": b"private", ".countdownignore": line})
    (folder / "latest").symlink_to("v003")
    s.ok("peer-1", "share", folder, "--name", "show")
    got = s.cat(s.grant("peer-1"), "latest/bids").stdout
    return got != b"private", f"a holder reads {got!r} at latest/bids"


main(test, peers=1)
