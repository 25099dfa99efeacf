#!/usr/bin/env python3
"""An artist renames her copy, and a colleague deletes a file. Her `get --delete` leaves that file without a
word, and her next `submit` brings it back, with exit 0. In the control the copy stays where it was."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, ben = s.artists()
    ana = ana if CONTROL else ana.rename(s.top / "moved")
    (ben / "plates/1").unlink()
    s.ok("agent-2", "submit", ben, "--delete")
    s.ok("agent-1", "get", "show", ana, "--delete")
    done = s.run("agent-1", "submit", fill(ana, {"plates/0": b"hers"}))
    return "1" not in s.listed(), f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
