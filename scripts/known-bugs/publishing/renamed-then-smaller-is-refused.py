#!/usr/bin/env python3
"""A movie is renamed, shared, and then rendered smaller. Neither counts as a loss, so `share` must publish it.
In the control it is not renamed.
"""

import os

from harness import CONTROL, fill, frames, main, why


def test(s):
    folder = fill(
        s.top / "show", frames("sh010", 8) | {"cut.mov": os.urandom(900_000), "todo.txt": b"render"}
    )
    s.shared("peer-1", folder)
    name = "cut.mov" if CONTROL else "final.mov"
    (folder / "cut.mov").rename(folder / name)
    (folder / "todo.txt").unlink()
    s.shared("peer-1", folder)
    done = s.share("peer-1", fill(folder, {name: os.urandom(200_000)}))
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=1)
