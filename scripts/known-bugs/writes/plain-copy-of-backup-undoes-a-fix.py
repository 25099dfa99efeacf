#!/usr/bin/env python3
"""The folder is replaced by `cp -r` of a backup with no record. `share` brings back the bytes that
a fix had replaced. The control keeps the backup's dates, as `cp -a` does."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"config": b"password", "a": b"a", "b": b"b"})
    shutil.copytree(show, s.top / "backup")
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "share", fill(show, {"config": b"redacted"}), "--name", "show")
    shutil.rmtree(show)
    s.system("cp", "-a" if CONTROL else "-r", s.top / "backup", show)
    done = s.run("peer-1", "share", show, "--name", "show")
    got = s.newest("config")
    return got != b"password", f"`share`: {why(done)}; a reader gets {got!r}"


main(test, peers=1)
