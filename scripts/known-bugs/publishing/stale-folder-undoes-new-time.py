#!/usr/bin/env python3
"""One owner publishes a file's new time. A second owner, who has not touched the file, shares something else.
The time must stay. In the control the second owner names its new file with `--path`.
"""

import os

from harness import CONTROL, fill, frames, main

OLD, NEW = 1_600_000_000, 1_700_000_000


def test(s):
    ann = fill(s.top / "ann", frames("sh010", 4) | {"scene.usd": b"a scene"})
    os.utime(ann / "scene.usd", (OLD, OLD))
    s.shared("peer-1", ann)
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    ben = s.fetch("peer-2", s.top / "ben")
    os.utime(ann / "scene.usd", (NEW, NEW))
    s.shared("peer-1", ann)
    s.shared(
        "peer-2", fill(ben, {"note.txt": b"a note"}), *(["--path", "note.txt"] if CONTROL else [])
    )
    time = (s.fetch("peer-1", s.top / "copy") / "scene.usd").stat().st_mtime
    return time == NEW, f"the newest version has the file's {'new' if time == NEW else 'old'} time"


main(test, peers=2)
