#!/usr/bin/env python3
"""A second owner deletes a folder by `share`. An artist's file of that name is refused, as the receiver still
has the folder. In the control the owner submits the deletion."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    s.ok("agent-1", "submit", fill(ana, {"plates/take/frame": b"frame"}))
    copy = s.second_owner()
    shutil.rmtree(copy / "plates/take")
    how = ["submit", copy] if CONTROL else ["share", copy, "--name", "show"]
    s.ok("peer-2", *how, "--delete")
    s.ok("agent-1", "get", "show", ana, "--delete")
    done = s.run("agent-1", "submit", fill(ana, {"plates/take": b"movie"}))
    return not done.returncode, f"`submit`: {why(done)}"


main(test, peers=2)
