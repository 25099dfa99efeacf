#!/usr/bin/env python3
"""An owner excludes `/sh010/bids`. An artist copies the shot's folder to `sh010_old`. `share` publishes the bids
with no question. The control renames the folder."""

from harness import CONTROL, Studio, fill, frames, main, need, said, system


def test(s: Studio) -> tuple[bool, str]:
    files = (
        frames("sh010", range(5)) | frames("sh020", range(5)) | {"sh010/bids/bid.pdf": b"the bid"}
    )
    folder = fill(s.top / "show", files)
    s.ok("peer-1", "share", folder, "--name", "show", "--exclude", "/sh010/bids")
    need(s.newest("sh010/bids/bid.pdf") != b"the bid", "the exclude does not work")
    system(*(["mv"] if CONTROL else ["cp", "-a"]), folder / "sh010", folder / "sh010_old")
    done = s.run("peer-1", "share", folder, "--name", "show")
    got = s.newest("sh010_old/bids/bid.pdf")
    return got != b"the bid", f"a reader gets {got!r}; `share`: {said(done)}"


main(test)
