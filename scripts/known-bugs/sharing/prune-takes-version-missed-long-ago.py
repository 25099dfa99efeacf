#!/usr/bin/env python3
"""A mirror is off while version 2 is granted, a plate of versions 1 and 2 is overwritten, and 17 more versions come.
It has the only copy of that plate, which `prune` must leave. In the control 2 more come.
"""

from harness import CONTROL, fill, main, places_of, why

PLATE = b"approved plate"


def test(s):
    def share(files):
        folder = fill(s.top / "show", files)
        s.ok("peer-1", "share", folder, "--name", "show", "--allow-unmirrored")

    share({"plate": PLATE})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.stop("peer-2")
    share({"comp": b"two"})
    s.grant("peer-1")
    share({"plate": b"a retake of the plate"})
    for number in range(2 if CONTROL else 17):
        share({f"note-{number}": b"note"})
    s.start("peer-2")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    done = s.run("peer-1", "prune", "show", "--keep", 1)
    places = places_of(PLATE, s.homes / "peer-2")
    return bool(places), f"`prune`: {why(done)}; copies of the plate: {len(places)}"


main(test, peers=2)
