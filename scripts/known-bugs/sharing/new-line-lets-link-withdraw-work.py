#!/usr/bin/env python3
"""A watch waits because a stray link leads `**/tmp/*` to published plates. `*.bak` is added to the ignore file, and then
the link goes. The plates must still be shared. The control adds no line.
"""

from harness import CONTROL, fill, main, need, until


def test(s):
    files = {"plates/1": b"plate", "sh1/f": b"f", ".countdownignore": b"**/tmp/*\n"}
    folder = fill(s.top / "show", files)
    s.watch("peer-1", folder)
    cap = s.grant("peer-1", "--follow")
    (folder / "sh1/tmp").symlink_to("../plates")
    until(6, lambda: "`plates/1`" in s.log("watch-peer-1"))
    if not CONTROL:
        with open(folder / ".countdownignore", "a") as lines:
            lines.write("*.bak\n")
        until(8, lambda: b"*.bak" in s.cat(cap, ".countdownignore").stdout)
    (folder / "sh1/tmp").unlink()
    fill(folder, {"sh1/last": b"last"})
    need(until(12, lambda: s.cat(cap, "sh1/last").stdout), "the watch does not go on")
    done = s.cat(cap, "plates/1")
    return done.stdout == b"plate", f"`cat plates/1` exits {done.returncode} with the link gone"


main(test, peers=1)
