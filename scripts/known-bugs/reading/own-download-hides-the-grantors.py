"""A laptop on a link of 256 kbit/s runs one `get`, which fills the link's queue of 1.5 s. Meanwhile it reads small
files with `cat`, one at a time. Every server is up. Control: there is no `get`."""

import os
import time

from harness import CONTROL, main, why


def test(s):
    s.share({f"sh010/{n}.exr": os.urandom(1 << 20) for n in range(8)} | {"notes.txt": b"notes"})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", "peer-3")
    cap = s.grant()
    s.far("256kbit", "1500ms")
    if not CONTROL:
        s.spawn(s.line("agent-1", "get", cap, s.top / "copy"), "get")
    for number in range(1, 9):
        time.sleep(2)
        began = time.monotonic()
        done = s.run("agent-1", "cat", cap, "notes.txt")
        if done.stdout != b"notes":
            return (
                False,
                f"`cat` number {number} ends after {time.monotonic() - began:.0f} s: {why(done)}",
            )
    return True, "each `cat` worked"


main(test, peers=3, mounts=True)
