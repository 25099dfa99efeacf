#!/usr/bin/env python3
"""An artist copies a fetched folder, edits one file there, and puts the copy with --replace. That undoes a
colleague's edit of another file. In the control she works in the fetched folder."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    work, cap = s.top / "work", s.writer("plates", "--overwrite", to="agent-1")
    s.ok("agent-1", "get", s.grant("peer-1"), work)
    work = work if CONTROL else shutil.copytree(work, s.top / "copy")
    s.confirmed(s.writer("plates", "--overwrite"), "plates/1", b"a colleague's", "--replace")
    done = s.run("agent-1", "put", cap, fill(work, {"plates/0": b"hers"}), "--replace")
    got = s.newest("plates/1")
    return got == b"a colleague's", f"`put`: {why(done)}; a reader gets {got!r}"


main(test)
