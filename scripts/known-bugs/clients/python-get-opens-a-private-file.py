#!/usr/bin/env python3
"""A program makes a private file, as `tempfile.mkstemp` does, and fetches into it with `fs.get`. The file
then has the mode 644, so every user can read it. A fetched file that was closed with `chmod` is opened in the
same way.

Control: fsspec's local filesystem makes the copy.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    import fsspec

    os.umask(0o022)
    studio.share({"bid": b"secret"})
    _, private = tempfile.mkstemp()
    if CONTROL:
        fsspec.filesystem("file").get(str(studio.folder / "bid"), private)
    else:
        studio.python().get(f"{studio.grant()}/bid", private)
    mode = os.stat(private).st_mode & 0o777
    return mode == 0o600, f"the private file has the mode {mode:o}"


main(test)
