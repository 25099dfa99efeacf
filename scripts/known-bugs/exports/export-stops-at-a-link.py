#!/usr/bin/env python3
"""`mirror export` onto a disk with no symbolic links writes no file at all, if the share has one link.

An operator exports a mirror's copy onto an exFAT drive. The share has `latest`, a link to a folder. The export
makes links before files, and stops at the first with "Function not implemented". It has no option to leave
links out. `get` writes all the files there, and names the link.

The control has no link.
"""

import os

from harness import CONTROL, Studio, Verdict, fill, frames, main, why
from harness.disks import exfat


def test(studio: Studio) -> Verdict:
    files = frames("v001", range(10))
    show = fill(studio.top / "show", files)
    if not CONTROL:
        os.symlink("v001", show / "latest")
    studio.show({})
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    drive = exfat(studio)
    got = studio.run("peer-1", "get", "show", drive / "got")
    done = studio.run("peer-2", "mirror", "export", "show", drive / "export")
    fetched, exported = (
        sum((drive / top / it).exists() for it in files) for top in ("got", "export")
    )
    saw = f"the export wrote {exported} of 10 files, with {why(done)}; `get` wrote {fetched}, with {why(got)}"
    return exported == 10, saw


main(test, peers=2)
