#!/usr/bin/env python3
"""One artist deletes a plate, and another renames it. Both `submit`s exit with 0, and the plate is back
under its new name. The manual promises a conflict. Two renames of one file leave both names. In the control
the first artist changes the plate."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, ben = s.artists()
    if CONTROL:
        fill(ben, {"plates/1": b"his"})
    else:
        (ben / "plates/1").unlink()
    s.ok("agent-2", "submit", ben, "--delete")
    (ana / "plates/1").rename(ana / "plates/final")
    done = s.run("agent-1", "submit", ana, "--delete")
    return done.returncode == 2, f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
