#!/usr/bin/env python3
"""A sole owner who has moved the folder to another disk cannot put back a file that it deleted before.

The file is put back after the move, so it was not left over by the copy. `--control` leaves the folder where it is.
"""

import shutil

from harness import CONTROL, Studio, fill, frames, main, why


def test(studio: Studio) -> tuple[bool, str]:
    show = fill(studio.top / "show", frames("plates", 6) | {"notes": b"notes"})
    studio.shared("peer-1", show)
    (show / "notes").unlink()
    studio.shared("peer-1", show)
    if not CONTROL:
        studio.system("cp", "-a", show, studio.top / "moved")
        shutil.rmtree(show)
        show = studio.top / "moved"
    done = studio.share("peer-1", fill(show, {"notes": b"notes"}))
    return done.returncode == 0, why(done)


main(test)
