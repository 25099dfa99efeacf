#!/usr/bin/env python3
"""A build empties its directory, record and all, and a setting goes off, on, off. `share` refuses the
third build. In the control the build spares the record."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = s.top / "show"
    line = ("share", show, "--name", "show")

    def build(setting: bytes) -> None:
        for name in "abc":
            (show / name).unlink(missing_ok=True)
        if not CONTROL and show.exists():
            shutil.rmtree(show / ".countdown")
        fill(show, dict.fromkeys("abc", setting))

    for setting in b"off", b"on":
        build(setting)
        s.ok("peer-1", *line)
    build(b"off")
    done = s.run("peer-1", *line)
    return done.returncode == 0 and s.newest("a") == b"off", f"`share`: {why(done)}"


main(test)
