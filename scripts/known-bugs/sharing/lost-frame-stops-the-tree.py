#!/usr/bin/env python3
"""A job's folder is wiped before the mirror has its frame. The mirror stores a later job's frame, which its `newest`
tree must show too. In the control the folder stays.
"""

import shutil

from harness import CONTROL, fill, main, why


def test(s):
    def publish(job, option):
        folder = fill(s.top / f"job-{job}", {f"sh{job}/1": b"frame %d" % job})
        return s.ok("peer-1", "share", folder, "--name", "show", "--path", f"sh{job}", option)

    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.stop("peer-2")
    publish(1, "--allow-unmirrored")
    if not CONTROL:
        shutil.rmtree(s.top / "job-1")
    s.start("peer-2")
    publish(2, "--wait")
    done = s.run("peer-1", "mirror", "add", "show", "--to", "peer-2")
    is_shown = (s.homes / "peer-2/mirrors/show/newest/sh2/1").exists()
    return is_shown, f"the tree has the later frame: {is_shown}; `mirror add`: {why(done)}"


main(test, peers=2)
