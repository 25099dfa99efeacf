#!/usr/bin/env python3
"""A share's second owner leaves after the backup. The group is restored by every step of docs/backups.md: that owner is
not trusted and is removed again, and the only owner shares again. A new delivery must then work, unless `share` has
said what is still needed. The script adds `--allow-exposure` if the page names it. In the control nobody leaves."""

import os
from pathlib import Path

from harness import main, need, said


def trial(s, control):
    options = ["--allow-exposure"] * (
        "--allow-exposure" in Path(os.environ["CHECKOUT"], "docs/backups.md").read_text()
    )
    s.group(["nas", "laptop"], ["reader", "node"])
    s.shared("nas", s.write("main", {f"plate{n}": f"plate {n}" for n in range(6)}))
    s.ok("nas", "owners", "show", "--add", "laptop")
    s.fetch("laptop", "copy")
    s.ok("nas", "receive", "show")
    s.ok("admin", "grantor", "backup", s.root / "backup")
    if not control:
        s.stop("laptop")
        s.ok("admin", "remove", "laptop")
    s.lose_and_restore("--trust", "nas", *["laptop"] * control, others=["reader", "node"])
    if not control:
        s.ok("admin", "remove", "laptop")
    shared = s.share("nas", "main", *options)
    if "--allow-exposure" in shared.stderr and not control:
        shared = s.share("nas", "main", "--allow-exposure")
    need(shared.returncode == 0, f"`share`: {said(shared)}")
    if control:
        s.shared("laptop", "copy")
    s.ok("nas", "receive", "show")
    cap = s.ok("nas", "grant", "show", "--to", "node", "--path", "renders", "--writes", 100)
    done = s.run("node", "put", cap, s.write("frames", {"frame1": "frame"}), "--path", "renders")
    return done.returncode == 0, f"`put` of a new name gave {said(done)!r}"


main(trial)
