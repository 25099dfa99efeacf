#!/usr/bin/env python3
"""An artist builds with `make` from a pinned mount. The owner changes the source, and another job on the device reads it.

The artist builds once more from the old mount, and then mounts the new version. The source has the date at which the
other job saw it, which is before that build. So `make` keeps the output of the old bytes.

Control: no other job reads the source.
"""

import time

from harness import CONTROL, Studio, fill, main, need, system


def test(s: Studio) -> tuple[bool, str]:
    def build() -> str:
        system("make", "-s", "-C", work)
        return (work / "out").read_text()

    s.show({"source": b"old"})
    rules = "out: show/source settings\n\tcat show/source >out\n"
    cap, work = (
        s.grant("peer-1", "--follow"),
        fill(s.top / "work", {"Makefile": rules, "settings": ""}),
    )
    s.ok("agent-1", "mount", cap, work / "show", "--pin")
    need(build() == "old", "no first build")

    s.show({"source": b"new"})
    if not CONTROL:
        need(
            s.ok("agent-1", "run", cap, "--", "sh", "-c", 'cat "$COUNTDOWN_INPUT/source"') == "new",
            "no news",
        )
    time.sleep(2)
    (work / "settings").write_text("changed")
    need(build() == "old", "the pinned mount has moved")

    s.ok("agent-1", "unmount", work / "show", "--check")
    time.sleep(1)
    s.ok("agent-1", "mount", cap, work / "show", "--pin")
    built, source = build(), (work / "show/source").read_text()
    need(source == "new", "no new version")
    return built == source, f"the source is {source!r}, and after `make` the output is {built!r}"


main(test)
