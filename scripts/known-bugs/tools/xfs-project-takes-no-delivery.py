#!/usr/bin/env python3
"""The folder `renders` is an XFS project, as a folder with a quota is. Needs xfsprogs. Control: it is none."""

from harness import *


def test(studio):
    disk = studio.mount(
        studio.top / "disk", "-o", "loop", studio.image("disk", 320, "mkfs.xfs", "-q")
    )
    folder = fill(disk / "show", {"plate": b"plate", "renders/earlier": b"frame"})
    if not CONTROL:
        studio.system("xfs_io", "-c", "chproj -R 7", "-c", "chattr +P", folder / "renders")
    return studio.take_and_retake(folder, "renders/frame")


main(test, mounts=True)
