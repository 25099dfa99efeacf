#!/usr/bin/env python3
"""A file is written through an excluded link, which goes before the next `share`. The file is
published. In the control the link stays."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"v1/frame": b"frame", ".countdownignore": b"/latest/bids\n"})
    s.ok("peer-1", "share", show, "--name", "show")
    (show / "latest").symlink_to("v1")
    fill(show, {"latest/bids": b"private"})
    if not CONTROL:
        (show / "latest").unlink()
    done = s.run("peer-1", "share", show, "--name", "show")
    return s.newest("v1/bids") != b"private", f"`share`: {why(done)}"


main(test)
