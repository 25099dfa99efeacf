#!/usr/bin/env python3
"""Two shows begin from one template of 20 files, and each has 4 files of its own. The owner shares the new show's folder
for the first time, with the other show's `--name` left in the command. It exits with 0, and the first client reads the
second's files. In the control the template has 2 files."""

from harness import CONTROL, Studio, fill, frames, main, said


def test(s: Studio) -> tuple[bool, str]:
    template = frames("template", range(2 if CONTROL else 20))
    s.show(template | frames("acme", range(4)))
    other = fill(s.top / "other", template | frames("rival", range(4)))
    done = s.run("peer-1", "share", other, "--name", "show")
    got = s.newest("rival/f.0001.exr")
    return isinstance(got, str), f"the first client reads {got!r}; `share`: {said(done)}"


main(test)
