#!/usr/bin/env python3
"""After a restore of a share with two owners and no mirror, one file of the publisher's folder has been touched. Its
bytes are the same, so `grant --version 1` must not say that no peer holds it. The control touches nothing.
"""

import os
import shutil
import time

from harness import main, said


def trial(s, control):
    s.found()
    s.join("client")
    for name in ("nas", "ann"):
        s.join(name, "--admin")
        s.serve(name)
    show = s.write("show", {"a/cut": "a one", "b/cut": "b one"})
    s.ok("nas", "share", show, "--name", "show")
    s.ok("nas", "owners", "show", "--add", "ann")
    s.ok("admin", "grantor", "backup", s.root / "backup")
    s.stop(*list(s.running))
    grantors = [s.grantor(name) for name in ("n1", "n2", "n3")]
    s.ok("admin", "grantor", "restore", s.root / "backup", *grantors, "--trust-all")
    for device in ("nas", "ann", "client"):
        shutil.copy(s.home("admin") / "group.json", s.home(device) / "group.json")
    if not control:
        os.utime(show / "a/cut")
    s.start("nas")
    time.sleep(2)
    grant = s.run("nas", "grant", "show", "--to", "client", "--reads", 100, "--version", 1)
    return grant.returncode == 0, f"`grant`: {said(grant)}"


main(trial)
