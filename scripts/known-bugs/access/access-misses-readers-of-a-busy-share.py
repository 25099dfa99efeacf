#!/usr/bin/env python3
"""Beside a farm, `access SHARE LINK` at times leaves out all who read the link's target, and exits with 0.

Only a note on stderr says that the path "may be a link or a typo". The JSON has no sign of it.

`--control` has no farm.
"""

import itertools
import json
import threading

from harness import CONTROL, Studio, Verdict, main, why

TRIES = 150


def test(s: Studio) -> Verdict:
    (s.receiving() / "latest").symlink_to("plates")
    s.show({})
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap = s.grant("peer-1", "--path", "plates", "--follow")
    writer, numbers = s.writer(), itertools.count()

    def farm() -> None:
        while not CONTROL:
            s.put(writer, f"out/frame-{next(numbers)}", b"frame")

    for _ in range(3):
        threading.Thread(target=farm, daemon=True).start()
    wrong = []
    for _ in range(TRIES):
        done = s.run("admin", "--json", "access", "show", "latest")
        listed = done.returncode or [it["id"] for it in json.loads(done.stdout)["capabilities"]]
        if not done.returncode and cap not in listed:
            wrong.append(why(done))
    return not wrong, f"{len(wrong)} of {TRIES} answers lack a live reader: {wrong[:1]}"


main(test, peers=2)
