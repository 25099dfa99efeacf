#!/usr/bin/env python3
"""Two owners edit one file. The second owner's watch then publishes nothing, not even a new file in another
shot. In the control the first owner edits another file."""

from harness import CONTROL, Studio, fill, main, until


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"sh010/comp": b"comp", "sh010/notes": b"notes"})
    s.ok("peer-1", "share", show, "--name", "show")
    copy = s.second_owner()
    s.watch("peer-2", copy)
    fill(show, {"sh010/notes" if CONTROL else "sh010/comp": b"the first owner's"})
    s.ok("peer-1", "share", show, "--name", "show")
    fill(copy, {"sh010/comp": b"the second owner's"})
    until(10, lambda: "sh010/comp" in s.log("watch-peer-2"))
    fill(copy, {"sh020/frame": b"frame"})
    is_published = until(20, lambda: s.newest("sh020/frame") == b"frame")
    return is_published, f"the watch says {s.log('watch-peer-2')[-250:]!r}"


main(test, peers=2)
