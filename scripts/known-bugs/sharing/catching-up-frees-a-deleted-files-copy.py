#!/usr/bin/env python3
"""Ann deletes `bid.pdf` from the share. Ben's folder still has it, and he has made `bid copy.pdf`. He catches up with
`get --delete`, as the manual advises, and shares. The deleted bytes are published, with exit 0. `share` is to need
`--allow-revert` for a file that another folder has deleted, even under another name. The control runs `share` before the `get` too."""

from harness import CONTROL, Studio, frames, main, said, system


def test(s: Studio) -> tuple[bool, str]:
    folder = s.show(frames("sh010", range(9)) | {"bid.pdf": b"the bid"})
    bens = s.second_owner()
    system("cp", "-p", bens / "bid.pdf", bens / "bid copy.pdf")
    (folder / "bid.pdf").unlink()
    s.show({})
    if CONTROL:
        s.run("peer-2", "share", bens, "--name", "show")
    s.ok("peer-2", "get", "show", bens, "--delete")
    done = s.run("peer-2", "share", bens, "--name", "show")
    got = s.newest("bid copy.pdf")
    return got != b"the bid", f"a reader gets {got!r}; `share`: {said(done)}"


main(test, peers=2)
