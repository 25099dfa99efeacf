#!/usr/bin/env python3
"""An artist's fetched folder is backed up with a draft in it, which she then gives up.

A colleague submits that file, and she fetches it. She restores the whole backup with `rsync -a`, and submits.
The draft replaces the colleague's work, and `submit` exits with 0.
The backup cannot hold her copy's record, which is in her home. docs/editing.md says that this needs `--allow-revert`.
The control makes her an owner, and publishes with `share`, which refuses.
"""

import time

from harness import CONTROL, Studio, main, system, why


def test(studio: Studio):
    _, other = studio.artists()
    artist, own, backup = "peer-2", studio.top / "own", studio.top / "backup"
    if CONTROL:
        studio.ok("peer-1", "owners", "show", "--add", artist)
    else:
        studio.editor(artist)
    studio.ok(artist, "get", "show", own, "--delete")
    (own / "plates/1").write_bytes(b"an abandoned draft")
    system("rsync", "-a", f"{own}/", backup)
    (own / "plates/1").unlink()
    time.sleep(3)
    (other / "plates/1").write_bytes(b"the final")
    studio.ok("agent-2", "submit", other)
    studio.ok(artist, "get", "show", own, "--delete")
    system("rsync", "-a", f"{backup}/", own)
    command = ("share", own, "--name", "show") if CONTROL else ("submit", own)
    done = studio.run(artist, *command)
    got = studio.newest("plates/1")
    return got == b"the final", f"`{command[0]}`: {why(done)}; readers get {got!r}"


main(test, peers=2)
