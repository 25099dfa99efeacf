#!/usr/bin/env python3
"""A mirror serves a granted version for which it does not count, as release 0.4 left one that had copied it late. Here
it has that from a copy of another mirror's home. The file rots, and `mirror verify` must repair it or fail. In the
control the mirror counts.
"""

import shutil

from harness import CONTROL, fill, main, need, places_of, why

PLATE = b"approved plate"


def test(s):
    show = fill(s.top / "show", {"plate": PLATE})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", *["peer-3"] * CONTROL)
    cap = s.grant("peer-1")
    s.ok("peer-1", "share", fill(show, {"plate": b"a retake"}), "--name", "show", "--wait")
    if not CONTROL:
        s.stop("peer-3")
        for part in "library", "mirrors":
            shutil.copytree(
                s.homes / "peer-2" / part, s.homes / "peer-3" / part, dirs_exist_ok=True
            )
        s.start("peer-3")
        s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    s.ok("peer-1", "mirror", "verify", "show")
    s.stop("peer-2")
    need(s.cat(cap, "plate").stdout == PLATE, "the second mirror does not serve that version")
    s.start("peer-2")
    for place in places_of(PLATE, s.homes / "peer-3"):
        place.write_bytes(PLATE.upper())
    verify = s.run("peer-1", "mirror", "verify", "show")
    s.stop("peer-2")
    read = s.cat(cap, "plate")
    saw = f"`mirror verify`: {why(verify)}; `cat` without the other mirror: {why(read)}"
    return verify.returncode == 6 or read.returncode == 0, saw


main(test)
