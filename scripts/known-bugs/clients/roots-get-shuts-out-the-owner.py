#!/usr/bin/env python3
"""A script that runs as root, as in a container, fetches over a user's private file with `fs.get`. The new
file is root's with the mode 600, so the user can no longer read it.

Control: fsspec's local filesystem makes the copy.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    import fsspec

    studio.share({"bid": b"new"})
    target = fill(studio.top / "copy", {"bid": b"old"}) / "bid"
    os.chown(target, 1000, 1000)
    target.chmod(0o600)
    if CONTROL:
        fsspec.filesystem("file").get(str(studio.folder / "bid"), str(target))
    else:
        studio.python().get(f"{studio.grant()}/bid", str(target))
    done = subprocess.run(
        ["cat", "bid"], cwd=target.parent, user=1000, group=1000, capture_output=True
    )
    return done.stdout == b"new", f"the owner's `cat`: {why(done)}"


main(test)
