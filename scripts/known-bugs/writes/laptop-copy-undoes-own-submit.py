#!/usr/bin/env python3
"""On Monday an artist copies her fetched folder to a laptop with `rsync -a`. On Tuesday, in the studio, she submits
a change and a deletion. At home she edits another file on the laptop, and copies all back with `rsync -a`. `submit`
sends Monday's bytes, with Monday's dates, over Tuesday's, and brings back the deleted file. It exits with 0.
docs/editing.md says that what may come from an old copy or a backup needs `--allow-revert`. In the control
Tuesday's changes are a colleague's, which she has fetched."""

import time

from harness import CONTROL, Studio, main, said, system


def test(s: Studio) -> tuple[bool, str]:
    copy, colleagues = s.artists()
    laptop = s.top / "laptop"
    system("rsync", "-a", f"{copy}/", laptop)
    time.sleep(2)
    who, where = ("agent-2", colleagues) if CONTROL else ("agent-1", copy)
    (where / "plates/0").write_bytes(b"Tuesday's work")
    (where / "plates/1").unlink()
    s.ok(who, "submit", where, "--delete")
    s.ok("agent-1", "get", "show", copy, "--delete")
    (laptop / "plates/5").write_bytes(b"work at home")
    system("rsync", "-a", f"{laptop}/", copy)
    done = s.run("agent-1", "submit", copy)
    newest, names = s.newest("plates/0"), s.listed()
    saw = f"plates/0 is {newest!r}, and plates/1 is {'back' if '1' in names else 'gone'}; `submit`: {said(done)}"
    return newest == b"Tuesday's work" and "1" not in names, saw


main(test)
