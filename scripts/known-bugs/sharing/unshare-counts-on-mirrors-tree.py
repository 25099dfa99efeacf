#!/usr/bin/env python3
"""The publisher loses its folder, and shares a mirror's tree, which is mounted elsewhere.

`unshare` must not count that as another copy. In the control it shares a real copy of the tree.
"""

import os
import shutil

from harness import CONTROL, fill, main, need, places_of


def test(s):
    plate, export = os.urandom(50_000), s.top / "export"
    folder = fill(s.top / "show", {"a.exr": plate})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    shutil.rmtree(folder)
    copies = need(places_of(plate, s.homes / "peer-2/mirrors"), "the mirror has no copy")
    tree = min(copies, key=lambda it: len(str(it))).parent
    if CONTROL:
        shutil.copytree(tree, export)
    else:
        s.mount(export, "--bind", tree)
    shared = s.run("peer-1", "share", export, "--name", "show", "--wait")
    done = s.run("peer-1", "unshare", "show")
    left = len(places_of(plate, s.top))
    return (
        left > 0,
        f"`share` exited {shared.returncode} and `unshare` {done.returncode}; copies on any disk: {left}",
    )


main(test, peers=2, mounts=True)
