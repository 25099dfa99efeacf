#!/usr/bin/env python3
"""Two mirrors' stores are links to one folder, whose inode numbers change, as when exFAT is mounted again. Here a copy
takes its place. The second mirror must be refused. In the control the numbers stay.
"""

import shutil

from harness import CONTROL, fill, main, why


def test(s):
    disk = s.top / "disk"
    disk.mkdir()
    for peer in "peer-2", "peer-3":
        (s.homes / peer / "mirrors").symlink_to(disk)
    s.ok("peer-1", "share", fill(s.top / "show", {"cut": b"one"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.stop("peer-2")
    if not CONTROL:
        shutil.copytree(disk.rename(s.top / "before"), disk)
    done = s.run("peer-1", "mirror", "add", "show", "--to", "peer-3")
    return done.returncode == 6, f"`mirror add`: {why(done)}"


main(test)
