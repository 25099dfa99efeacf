#!/usr/bin/env python3
"""A server shares a folder that is larger than the disk of its home. A second owner adds one frame, as in docs/publishing.md.

In the control the server adds the frame itself.
"""

import os
import shutil

from harness import ANN, CONTROL, NODE, SERVICE, fill, main, need, until, why


def test(studio):
    nas, folder = (
        studio.device("nas", SERVICE).on_disk_of("16m"),
        fill(studio.top / "show", {"notes": "show"}),
    )
    for frame in range(400):
        (folder / f"plate.{frame}.exr").write_bytes(os.urandom(1000 + 400 * frame))
    need(nas.serve().share(folder).returncode == 0, "no first version")
    ann, node = studio.device("ann", ANN).serve(), studio.device("node", NODE)
    nas.ok("owners", "show", "--add", "ann")
    nas.ok("receive", "show")
    cap = nas.grant(node, "--path", "renders", "--writes", 100)
    added = (nas if CONTROL else ann).share(
        fill(studio.top / "task", {"comp/f.exr": "comp"}), "--path", "comp"
    )
    need(added.returncode == 0, why(added))
    until(10, lambda: shutil.disk_usage(nas.home).free < 8192)
    put = node.run("put", cap, fill(node.desk / "out", {"f.exr": "frame"}), "--path", "renders")
    again = nas.share(fill(folder, {"notes": "edited"}))
    saw = f"the home has {shutil.disk_usage(nas.home).free} bytes free; put: {why(put)}; the server's share: {why(again)}"
    return put.returncode == again.returncode == 0, saw


main(test)
