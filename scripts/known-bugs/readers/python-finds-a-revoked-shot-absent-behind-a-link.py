#!/usr/bin/env python3
"""A Python program reads two shots by a share's name. It reaches one through a link in the other.

That one is revoked. It is to be denied, and not to look empty or absent.

Control: it uses the shot's own path.
"""

import time

from harness import CONTROL, Studio, Verdict, fill, frames, main, need

WAY = "show/plates" if CONTROL else "show/comp/input"


def test(s: Studio) -> Verdict:
    top = fill(s.top / "show", frames("plates", range(3)) | frames("comp", range(3)))
    (top / "comp/input").symlink_to("../plates")
    s.show({})
    cap = s.grant("peer-1", "--follow", "--path", "plates")
    s.grant("peer-1", "--follow", "--path", "comp")
    fs = s.fsspec().filesystem("countdown")
    need(len(fs.glob(f"{WAY}/*.exr")) == 3, "the shot is not listed")
    s.ok("peer-1", "revoke", cap, "--wait")
    time.sleep(2)
    try:
        seen = fs.glob(f"{WAY}/*.exr"), fs.exists(f"{WAY}/f.0001.exr")
    except PermissionError:
        return True, "it is denied"
    return False, f"`glob` and `exists` give {seen}"


main(test)
