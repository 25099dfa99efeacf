#!/usr/bin/env python3
"""A folder that is behind publishes a withdrawn file under a new name, if its mode has changed too.

`--control` leaves out the `chmod`.
"""

from harness import CONTROL, Studio, fill, frames, main, why


def test(studio: Studio) -> tuple[bool, str]:
    show = fill(
        studio.top / "show", frames("plates", 6) | frames("v1", 1) | {"v1/bid.pdf": b"private"}
    )
    studio.shared("peer-1", show)
    copy = studio.fetch("peer-1", studio.top / "copy")
    (show / "v1/bid.pdf").unlink()
    studio.shared("peer-1", show)
    (copy / "v1").rename(copy / "v2")
    if not CONTROL:
        studio.system("chmod", "-R", "755", copy / "v2")
    done = studio.share("peer-1", copy)
    is_back = b"private" in studio.newest().values()
    return not is_back, f"{why(done)}; the withdrawn file is back: {is_back}"


main(test)
