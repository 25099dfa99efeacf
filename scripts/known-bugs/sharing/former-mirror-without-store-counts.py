#!/usr/bin/env python3
"""A mirror takes over as the publisher, and its store of the share is then deleted. Version 1 must stop counting. The
control deletes only what is in the store.
"""

import shutil
import time

from harness import CONTROL, fill, main, why


def test(s):
    s.ok("peer-1", "share", fill(s.top / "show", {"cut": b"one"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "share", fill(s.top / "show", {"cut": b"second"}), "--name", "show", "--wait")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.stop("peer-1")
    copy = fill(shutil.copytree(s.top / "show", s.top / "copy"), {"notes": b"taken over"})
    s.ok("peer-2", "share", copy, "--name", "show", "--allow-unmirrored")
    s.stop("peer-2")
    store = s.homes / "peer-2/mirrors/show"
    shutil.rmtree(store)
    if CONTROL:
        store.mkdir()
    s.start("peer-2")
    time.sleep(6)
    grant = s.run("peer-2", "grant", "show", "--to", "agent-1", "--reads", 100, "--version", 1)
    return grant.returncode != 0, f"`grant` of a version that nobody has: {why(grant)}"


main(test, peers=2)
