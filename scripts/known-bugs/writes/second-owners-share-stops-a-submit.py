#!/usr/bin/env python3
"""A second owner shares a change of a plate. An artist fetches it, edits it, and submits. That exits with 2
until someone updates the receiver's folder by hand. In the control the owner submits the change."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    copy = fill(s.second_owner(), {"plates/1": b"the owner's"})
    s.ok("peer-2", *(["submit", copy] if CONTROL else ["share", copy, "--name", "show"]))
    s.ok("agent-1", "get", "show", ana, "--delete")
    done = s.run("agent-1", "submit", fill(ana, {"plates/1": b"hers"}))
    return not done.returncode, f"`submit`: {why(done)}"


main(test, peers=2)
