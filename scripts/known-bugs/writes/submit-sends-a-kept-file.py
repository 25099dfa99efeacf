#!/usr/bin/env python3
"""An artist's program saves a plate unchanged, by a rename. A colleague changes that plate, so her `get
--delete` keeps hers as `1.kept-1`. Her next `submit` adds that stale file to the share, with exit 0. In the
control nothing saves the plate."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, ben = s.artists()
    if not CONTROL:
        fill(ana, {"saving": b"plate 1"})
        (ana / "saving").rename(ana / "plates/1")
    s.ok("agent-2", "submit", fill(ben, {"plates/1": b"his"}))
    s.ok("agent-1", "get", "show", ana, "--delete")
    done = s.run("agent-1", "submit", ana)
    return len(s.listed()) == 8, f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
