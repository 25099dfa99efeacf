#!/usr/bin/env python3
"""A writer closes a file, and will open it again to append. A `share` in between publishes the half.
In the control the writer keeps the file open."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {"plate": b"plate"})
    s.ok("peer-1", "share", show, "--name", "show")
    with open(show / "movie", "wb", buffering=0) as movie:
        movie.write(b"half")
        if not CONTROL:
            movie.close()
        done = s.run("peer-1", "share", show, "--name", "show")
        return s.newest("movie") != b"half", f"`share`: {why(done)}"


main(test)
