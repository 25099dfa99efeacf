#!/usr/bin/env python3
"""Two serving mirrors hold one folder each, so together all of the newest version. The server is lost, and replaced as
the guide says. The replacement fetches both folders, and runs the guide's last command, which must work.
In the control one mirror holds both folders."""

import shutil

from harness import main


def trial(s, control):
    files = {f"plates/{n}": f"plate {n}" for n in range(6)} | {"edit/cut": "final cut"}
    s.group(["nas", "m1", "m2"])
    s.shared("nas", s.write("main", files))
    s.ok("nas", "mirror", "add", "show", "--to", "m1", *([] if control else ["--path", "plates"]))
    s.ok("nas", "mirror", "add", "show", "--to", "m2", "--path", "edit")
    s.kill("nas")
    shutil.rmtree(s.home("nas"))
    s.ok("admin", "remove", "nas", "--destroyed", "--transfer-to", "admin")
    s.join("nas")
    s.serve("nas")
    s.ok("admin", "owners", "show", "--add", "nas")
    for folder in "plates", "edit":
        s.ok(
            "nas",
            "get",
            s.ok("nas", "grant", "show", "--to", "nas", "--reads", 100, "--path", folder),
            s.root / "new",
        )
    done = s.share("nas", "new")
    return done.returncode == 0 and s.seen(
        "nas"
    ) == files, f"`share` gave exit {done.returncode}: {done.stderr.strip()}"


main(trial)
