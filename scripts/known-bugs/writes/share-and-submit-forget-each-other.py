#!/usr/bin/env python3
"""An owner submits an edit from its copy, edits the file again, and shares the copy. In the control it shares
both times."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    copy = s.second_owner()
    share = "share", copy, "--name", "show"
    fill(copy, {"plates/0": b"first"})
    s.ok("peer-2", *(share if CONTROL else ("submit", copy)))
    fill(copy, {"plates/0": b"second"})
    done = s.run("peer-2", *share)
    return not done.returncode, f"`share`: {why(done)}"


main(test, peers=2)
