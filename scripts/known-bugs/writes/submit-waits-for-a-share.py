#!/usr/bin/env python3
"""Another owner deletes a file that this folder has shared. Its owner moves the file away and runs
`get --delete`, as advised. `submit` then exits with 2. In the control the owner shares first."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    folder = s.receiving()
    copy = s.second_owner()
    (copy / "plates/0").unlink()
    s.ok("peer-2", "share", copy, "--name", "show")
    (folder / "plates/0").rename(s.top / "moved")
    s.ok("peer-1", "get", "show", folder, "--delete")
    if CONTROL:
        s.ok("peer-1", "share", folder, "--name", "show")
    done = s.run("peer-1", "submit", folder)
    return done.returncode == 0, f"`submit`: {why(done)}"


main(test, peers=2)
