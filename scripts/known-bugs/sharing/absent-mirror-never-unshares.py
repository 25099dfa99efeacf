#!/usr/bin/env python3
"""`unshare` says that an absent mirror will free its disk when it starts. The name is shared again before that. The
mirror must still delete the ended versions. The control does not share again.
"""

from harness import CONTROL, fill, main, need, places_of, until


def test(s):
    def left():
        return places_of(b"under embargo", s.homes / "peer-2")

    s.ok("peer-1", "share", fill(s.top / "show", {"cut.mov": b"under embargo"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    need(left(), "the mirror has no copy")
    s.stop("peer-2")
    ended = s.run("peer-1", "unshare", "show")
    need(b"will free its disk" in ended.stderr, "`unshare` promised nothing")
    if not CONTROL:
        s.ok("peer-1", "share", fill(s.top / "next", {"cut.mov": b"next"}), "--name", "show")
    s.start("peer-2")
    until(10, lambda: not left())
    return not left(), f"{len(left())} files of the ended share are on the mirror"


main(test, peers=2)
