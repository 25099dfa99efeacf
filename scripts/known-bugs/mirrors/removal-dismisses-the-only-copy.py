#!/usr/bin/env python3
"""`remove` must keep a mirror if no other peer has all of the newest version.

A node publishes each task from a new folder with `--wait`, and deletes that folder, as
docs/publishing.md allows. The owner that appointed the only mirror is then removed. The mirror is
dismissed, as the node is taken to have everything, and a live grant can no longer be read.

In the control a second node publishes the task, and the mirror stays.
"""

import shutil

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("node", "other", "mirror", "ann")
    s.write("show", {"renders/1": "one"})
    s.share("node", "show")
    s.ok("node", "owners", "show", "--add", "ann", "other")
    s.ok("ann", "mirror", "add", "show", "--to", "mirror")
    s.write("task", {"renders/2": "two"})
    if control:
        s.stop("node")
        s.share("other", "task", "--path", "renders")
        s.ok("other", "mirror", "verify", "show", "--on", "mirror")
    else:
        s.share("node", "task", "--path", "renders", "--wait")
    shutil.rmtree(s.root / "task")
    cap = s.ok("node", "grant", "show", "--to", "reader", "--reads", 100)
    receipt = s.ok("admin", "remove", "ann")
    got = s.run("reader", "get", cap, s.root / "copy")
    return got.returncode == 0, f"{receipt}\nget: {said(got)}"


main(trial)
