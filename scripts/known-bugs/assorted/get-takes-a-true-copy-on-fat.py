#!/usr/bin/env python3
"""On a FUSE disk, a user puts a file in the place of a fetched one, with the same bytes and time.
The share drops that name, and `get --delete` deletes the user's file.

Control: the user's file has another time.
"""

import os

from harness import CONTROL, Studio, fill, main


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"frame": b"frame", "a": b"plate a", "b": b"plate b"})
    os.utime(show / "frame", (1000, 1000))
    s.show({})
    copy = s.mount(s.top / "copy", "-t", "fuse.bindfs", fill(s.top / "disk", {"own": b""}))
    get = "get", s.grant("peer-1", "--follow"), copy, "--delete"
    s.ok("agent-1", *get)
    (copy / "frame").unlink()
    os.utime(fill(copy, {"frame": b"frame"}) / "frame", (1000, 2000 if CONTROL else 1000))
    (show / "frame").unlink()
    s.show({})
    s.ok("agent-1", *get)
    return (copy / "frame").exists(), f"the copy has {sorted(os.listdir(copy))}"


main(test)
