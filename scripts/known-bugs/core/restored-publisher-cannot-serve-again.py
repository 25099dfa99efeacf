#!/usr/bin/env python3
"""A publisher that a restore did not trust must be able to serve its version again without sharing it.

In the control the restore trusts it."""

import shutil

from harness import main, said


def trial(s, control):
    s.members("nas")
    s.share("nas", "reel", {"a": "one"})
    s.ok("nas", "owners", "reel", "--add", "admin")
    backup, trust = s.root / "backup", ["--trust", "nas"] if control else []
    s.ok("admin", "grantor", "backup", backup)
    members = [s.grantor(name) for name in ("n1", "n2", "n3")]
    s.ok("admin", "grantor", "restore", backup, *members, "--leave-group", *trust)
    shutil.copy(s.home("admin") / "group.json", s.home("nas") / "group.json")
    s.ok("admin", "owners", "reel", "--add", "nas")
    s.serve("nas")
    s.run("admin", "mirror", "add", "reel", "--to", "nas", "--no-wait")
    granted = s.run("nas", "grant", "reel", "--to", "admin", "--reads", 9, "--version", 1)
    return granted.returncode == 0, f"`grant --version` gives {said(granted)}"


main(trial)
