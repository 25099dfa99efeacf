#!/usr/bin/env python3
"""A revert deletes a file. An artist uses its folder again, and deletes that. In the control she, and not a
revert, deletes the first file."""

import shutil

from harness import CONTROL, Studio, fill, main


def test(s: Studio) -> tuple[bool, str]:
    copy, _ = s.artists()
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    fill(copy, {"plates/tests/first": b"first"})
    s.ok("agent-1", "submit", copy, "--wait")
    if CONTROL:
        shutil.rmtree(copy / "plates/tests")
        s.ok("agent-1", "submit", copy, "--delete")
    else:
        s.ok("peer-1", "revert", "show", "--to", 1, "--delete")
    s.ok("agent-1", "get", "show", copy, "--delete")
    fill(copy, {"plates/tests/second": b"second"})
    s.ok("agent-1", "submit", copy)
    shutil.rmtree(copy / "plates/tests")
    s.ok("agent-1", "submit", copy, "--delete")
    names = s.listed()
    return not any(it.startswith("tests") for it in names), f"the share has {names}"


main(test, peers=2)
