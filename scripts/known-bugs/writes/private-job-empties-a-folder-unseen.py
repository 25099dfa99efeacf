#!/usr/bin/env python3
"""A job under `run --private` deletes a folder of its input, makes it again, and renders one frame there.

Control: it deletes only the folder's file.
"""

from harness import CONTROL, Studio, fill, main


def test(s: Studio) -> tuple[bool, str]:
    show = s.receiving(fill(s.top / "show", {"out/old": b"take 1"}))
    reads = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 1000)
    line = "run", reads, "--output", s.writer(), "--at", s.top / "at", "--private", "--", "sh", "-c"
    clear = "rm out/old" if CONTROL else "rm -r out && mkdir out"
    code = s.run("agent-2", *line, f"cd $COUNTDOWN_INPUT && {clear} && echo 2 > out/new").returncode
    left = sorted(it.name for it in (show / "out").iterdir())
    return code != 0 or left == ["new"], f"exit {code}, and the folder has {left}"


main(test)
