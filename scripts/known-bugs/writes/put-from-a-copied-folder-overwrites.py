#!/usr/bin/env python3
"""An artist copies her fetched folder with `cp -r`. A colleague submits a new `plates/2`, and she fetches it into the
original. She edits her old `plates/2` in the copied folder, and runs `put --replace` there. It overwrites his work,
with exit 0. The control leaves the original behind, and is refused."""

from harness import CONTROL, Studio, main, said, system


def test(s: Studio) -> tuple[bool, str]:
    hers, his = s.artists()
    copied = s.top / "copied"
    system("cp", "-r", hers, copied)
    (his / "plates/2").write_bytes(b"his final")
    s.ok("agent-2", "submit", his)
    if not CONTROL:
        s.ok("agent-1", "get", "show", hers, "--delete")
    (copied / "plates/2").write_bytes(b"her edit of the old one")
    done = s.run("agent-1", "put", "show", copied / "plates", "--path", "plates", "--replace")
    got = s.newest("plates/2")
    return got == b"his final", f"plates/2 is {got!r}; `put`: {said(done)}"


main(test)
