#!/usr/bin/env python3
"""A share's sole owner in the backup was off while a later owner published. After the restore its `serve` starts.

The mirror must keep its tree, or say that it has later work. In the control that owner stays off."""

import shutil

from harness import SetUpFailed, main, within


def trial(s, control):
    s.members(serving=("nas", "laptop", "mirror"))
    s.ok("mirror", "mirror", "allow", "nas")
    s.share("nas", "reel", {"a": "one"})
    s.ok("nas", "mirror", "add", "reel", "--to", "mirror")
    backup = s.root / "backup"
    s.ok("admin", "grantor", "backup", backup)
    s.stop("nas")
    s.ok("admin", "owners", "reel", "--add", "laptop")
    s.share("laptop", "reel", {"a": "one", "b": "later"}, "--allow-revert")
    s.ok("admin", "mirror", "verify", "reel", "--on", "mirror")
    s.stop("laptop", "mirror")
    members = [s.grantor(name) for name in ("n1", "n2", "n3")]
    s.ok("admin", "grantor", "restore", backup, *members, "--leave-group", "--trust-all")
    for device in "nas", "mirror":
        shutil.copy(s.home("admin") / "group.json", s.home(device) / "group.json")
    if not control:
        s.serve("nas")
    s.serve("mirror")

    def settled():
        (row,) = s.lines("admin", "mirror", "list", "reel")[0]
        return row["state"] in ("complete", "failing") and row

    row = within(20, settled)
    if not row:
        raise SetUpFailed("the mirror never reported")
    has_it = (s.home("mirror") / "mirrors/reel/newest/b").exists()
    return has_it or bool(row["reason"]), f"in the tree: {has_it}; the mirror is {row['state']}"


main(trial)
