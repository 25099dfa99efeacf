#!/usr/bin/env python3
"""The owner deletes a bid that got into a shot. An artist's copy is from before that. She starts a new shot with
`cp -r sh010 sh011`, and runs `submit`. It publishes the deleted bid in the new shot, and exits with 0. What may come
from an old copy is to need `--allow-revert`. The control does the same in a second owner's copy, where `share` holds
the bid back."""

import shutil

from harness import CONTROL, Studio, main, said
from harness.studio_steps import BALLAST

BID = b"a bid that must stay deleted"


def test(s: Studio) -> tuple[bool, str]:
    top = s.show(BALLAST | {"plates/sh010/bid.pdf": BID, "plates/sh010/comp.nk": b"a script"})
    copy, _ = s.artists()
    if CONTROL:
        copy = s.second_owner()
    (top / "plates/sh010/bid.pdf").unlink()
    s.show({})
    shutil.copytree(copy / "plates/sh010", copy / "plates/sh011")
    done = (
        s.run("peer-2", "share", copy, "--name", "show")
        if CONTROL
        else s.run("agent-1", "submit", copy)
    )
    got = s.newest("plates/sh011/bid.pdf")
    return got != BID, f"{said(done)}; readers of `plates/sh011/bid.pdf` get {got[:60]!r}"


main(test, peers=2)
