#!/usr/bin/env python3
"""On exFAT, `cp -p` overwrites a frame with another of the same size and time, and the folder is shared.

That must make a new version. In the control the folder is on the machine's own disk.
"""

from harness import CONTROL, fill, main


def test(s):
    disk, device = s.top / "disk", None
    if not CONTROL:
        s.system("truncate", "-s", "32M", s.top / "image")
        s.system("mkfs.exfat", s.top / "image")
        device = s.system("losetup", "--find", "--show", s.top / "image").strip()
    try:
        if device:
            s.mount(disk, "-t", "exfat-fuse", device)
    finally:
        if device:
            s.system("losetup", "--detach", device)
    fill(disk, {"left.dpx": b"frame A", "right.dpx": b"frame B"})
    s.system("touch", "-d", "2020-01-01", disk / "left.dpx", disk / "right.dpx")
    share = ("share", disk, "--name", "show", "--settle", 0)
    s.ok("peer-1", *share)
    s.system("cp", "-p", disk / "right.dpx", disk / "left.dpx")
    number = s.json("peer-1", *share)["number"]
    return number == 2, f"the newest version is number {number}"


main(test, peers=1, mounts=True)
