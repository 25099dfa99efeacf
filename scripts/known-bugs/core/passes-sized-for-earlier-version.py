#!/usr/bin/env python3
"""`grant --passes` must fit its version, also while the share grows faster than it can be listed.

In the control nothing is published meanwhile."""

import itertools
import threading

from harness import main, said


def trial(s, control):
    s.members("queue", "job", serving=["nas"])
    s.share("nas", "reel", {f"lib/{n}/f": "x" for n in range(2000)})
    s.ok("nas", "owners", "reel", "--add", "queue")
    stop = threading.Event()

    def publish():
        for turn in itertools.takewhile(lambda _: not (control or stop.is_set()), range(60)):
            s.share("nas", "reel", {f"new{turn}/{n}": f"{turn} {n}" for n in range(400)})

    publisher = threading.Thread(target=publish, daemon=True)
    publisher.start()
    cap = s.ok("queue", "grant", "reel", "--to", "job", "--passes", 1)
    stop.set()
    publisher.join()
    done = s.run("job", "get", cap, s.root / "copy")
    return done.returncode != 5, f"`get` gives {said(done)}"


main(trial)
