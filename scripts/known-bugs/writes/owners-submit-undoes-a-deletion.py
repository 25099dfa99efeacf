#!/usr/bin/env python3
"""A second owner adds a file to its copy, and shares it. An artist deletes the file. The owner's next
`submit` brings it back, with exit 0. In the control the owner submits the file in the first place."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    copy = fill(s.second_owner(), {"plates/new": b"the owner's"})
    if CONTROL:
        s.ok("peer-2", "submit", copy)
    else:
        s.ok("peer-2", "share", copy, "--name", "show")
        s.ok("peer-1", "get", "show", s.top / "show", "--delete", "--replace")
    s.ok("agent-1", "get", "show", ana, "--delete")
    (ana / "plates/new").unlink()
    s.ok("agent-1", "submit", ana, "--delete")
    done = s.run("peer-2", "submit", copy)
    return "new" not in s.listed(), f"`submit`: {why(done)}; the share has {s.listed()}"


main(test, peers=2)
