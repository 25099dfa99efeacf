#!/usr/bin/env python3
"""A job replaces its own subfolder with a link. `share` publishes nothing, not even the new frame, and
blames changes in the newest version, where there are none. The control has no mirror."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    if not CONTROL:
        s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/{it}": it.encode() for it in ("a", "b", "c", "latest/1")})
    line = ("share", job, "--name", "show", "--path", "sh", *["--wait"] * (not CONTROL))
    s.ok("peer-1", *line)
    shutil.rmtree(job / "sh/latest")
    fill(job, {"sh/v2/1": b"new"})
    (job / "sh/latest").symlink_to("v2")
    done = s.run("peer-1", *line)
    return s.newest("sh/v2/1") == b"new", f"`share`: {why(done)}"


main(test, peers=2)
