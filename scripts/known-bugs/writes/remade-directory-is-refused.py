#!/usr/bin/env python3
"""A build deletes its directory, and makes it again with one change. `share` refuses that. In the
control the build keeps the directory."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    files = {"app": b"one", "logo": b"logo", "index": b"index"}
    show = fill(s.top / "show", files)
    s.ok("peer-1", "share", show, "--name", "show")
    if not CONTROL:
        shutil.rmtree(show)
    done = s.run("peer-1", "share", fill(show, files | {"app": b"two"}), "--name", "show")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test)
