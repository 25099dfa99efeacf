#!/usr/bin/env python3
"""An artist who may write only in one shot shares a file there, and the lead deletes the whole shot, with
the artist's notes. The lead's `share` keeps the file. In the control the lead deletes only the file."""

import shutil

from harness import CONTROL, Studio, fill, main, system, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"a": b"plate a", "b": b"plate b", "sh/c": b"c"})
    line = ("share", show, "--name", "show", "--settle", "0")
    s.ok("peer-1", *line)
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    fill(show, {"sh/wrong": b"wrong"})
    locked = (show, show / ".countdown", show / ".countdown/show")
    system("chmod", "555", *locked)
    # Modes then bind root too.
    system("unshare", "-U", *s.line("peer-2", *line))
    system("chmod", "755", *locked)
    if CONTROL:
        (show / "sh/wrong").unlink()
    else:
        shutil.rmtree(show / "sh")
    done = s.run("peer-1", *line)
    listed = s.run("agent-1", "ls", s.grant("peer-1"), "sh")
    return b"wrong" not in listed.stdout, f"`share`: {why(done)}"


main(test, peers=2)
