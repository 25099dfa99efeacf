#!/usr/bin/env python3
"""An artist's copy has an autosave that got into the share. The owner excludes such files. Her program writes the
autosave again, and she changes a plate. `submit` publishes nothing and exits with 2, also after `get --delete`, and
tells her to give the file another name. An excluded name is to be left out with a note. In the control the autosave
had never been in the share."""

from harness import CONTROL, Studio, fill, main, said


def test(s: Studio) -> tuple[bool, str]:
    if not CONTROL:
        s.show({"plates/comp.autosave": b"one"})
    copy, _ = s.artists()
    s.ok("peer-1", "share", s.top / "show", "--name", "show", "--exclude", "*.autosave")
    fill(copy, {"plates/comp.autosave": b"two", "plates/1": b"her work"})
    s.run("agent-1", "get", "show", copy, "--delete")
    done = s.run("agent-1", "submit", copy)
    return s.newest("plates/1") == b"her work", f"`submit`: {said(done)}"


main(test)
