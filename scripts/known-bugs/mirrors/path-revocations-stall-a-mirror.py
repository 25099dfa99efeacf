#!/usr/bin/env python3
"""`revoke --share --path` of one shot ends a mirror's copy of all the others, and the mirror backs off.

A script revokes another shot twice a second while a mirror is added. The mirror's grant to itself covers
the whole share, so each revocation ends it. The mirror is not dismissed, and only grants itself another.

`--control` revokes the same grants by their ids.
"""

import os
import threading
import time

from harness import CONTROL, Studio, Verdict, main


def test(s: Studio) -> Verdict:
    s.show({"shot/plate": b"plate"} | {f"assets/{it}": os.urandom(20_000) for it in range(4000)})

    def script() -> None:
        while True:
            cap = s.grant("peer-1", "--path", "shot")
            s.run(
                "peer-1", "revoke", *([cap] if CONTROL else ["--share", "show", "--path", "shot"])
            )
            time.sleep(0.5)

    threading.Thread(target=script, daemon=True).start()
    began = time.monotonic()
    done = s.run("peer-1", "mirror", "add", "show", "--to", "peer-2")
    took = time.monotonic() - began
    trail = s.ok("admin", "audit", "--device", "peer-2").splitlines()
    grants = sum(" granted " in it for it in trail)
    saw = f"`mirror add` took {took:.0f} s and {grants} grants, and gave exit {done.returncode}"
    return not done.returncode and grants < 3, saw


main(test, peers=2)
