#!/usr/bin/env python3
"""A share's `.countdownignore` lists itself, as the manual advises for private patterns. A second owner, with no folder,
runs `revert` while every peer is on. It exits with 2, and says to copy that file into `HOME/no folder`, or to add an option
that `revert` lacks. Any owner is to be able to revert, with no folder. In the control the file does not list itself."""

from harness import CONTROL, Studio, main, said
from harness.studio_steps import add_mirror, await_mirrors


def test(s: Studio) -> tuple[bool, str]:
    s.show(
        {
            "plates/1": b"a good take",
            ".countdownignore": b"bids\n" + (b"" if CONTROL else b".countdownignore\n"),
        }
    )
    add_mirror(s)
    s.show({"plates/1": b"a worse take"})
    await_mirrors(s)
    s.ok("peer-1", "owners", "show", "--add", "agent-2")
    done = s.run("agent-2", "revert", "show", "--to", 1)
    return s.newest("plates/1") == b"a good take", f"`revert`: {said(done)}"


main(test, peers=2)
