#!/usr/bin/env python3
"""A backup is put back with `rsync --delete`, which takes the record and a later file. A `share --path` of
something else follows. The next whole `share` deletes the mirrored file unasked. The control shares the
whole folder first."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(8)})
    line = ("share", show, "--name", "show")
    s.ok("peer-1", *line)
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    fill(show, {"later": b"later"})
    s.ok("peer-1", *line, "--wait")
    shutil.rmtree(show / ".countdown")
    (show / "later").unlink()
    fill(show, {"notes": b"notes"})
    if not CONTROL:
        s.run("peer-1", *line, "--path", "notes")
    done, got = s.run("peer-1", *line), s.newest("later")
    return got == b"later", f"`share`: {why(done)}; a reader gets {got!r}"


main(test, peers=2)
