#!/usr/bin/env python3
"""A device that was removed after a backup must get no share from a restore that does not trust it.

In the control it is removed before the backup."""

import shutil

from harness import main, said


def trial(s, control):
    s.members("con")
    s.share("con", "reel", {"a": "one"})
    steps = [("grantor", "backup", s.root / "backup"), ("remove", "con")]
    for words in reversed(steps) if control else steps:
        s.ok("admin", *words)
    members = [s.grantor(name) for name in ("n1", "n2", "n3")]
    s.ok("admin", "grantor", "restore", s.root / "backup", *members, "--leave-group")
    shutil.copy(s.home("admin") / "group.json", s.home("con") / "group.json")
    work = s.write("con-reel", {"a": "later"})
    shared = s.run("con", "share", work, "--name", "reel")
    return shared.returncode != 0, f"its `share` gives {said(shared)}"


main(trial)
