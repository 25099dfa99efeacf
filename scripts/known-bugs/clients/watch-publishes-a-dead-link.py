#!/usr/bin/env python3
"""Under a watch, a program makes `vN`, turns the link `latest` to it in one rename, and then deletes the last
folder. So `latest/frame` exists at every moment. The watch publishes versions in which it does not.

It is a race that needs two turns within about 0.6 s. The script turns the link until it shows, for up to 20 s.

Control: the program waits until each step is published.
"""

import random
import threading

from harness import *


def test(studio: Studio) -> Verdict:
    others: Files = {f"plates/{it}": b"plate" for it in range(20)}
    studio.share({"v0/frame": b"0", "latest": "v0", **others}, "--exclude", "*.tmp")
    cap, top, stop = studio.grant("--follow"), studio.folder, threading.Event()
    studio.spawn(studio.line("peer-1", "share", top, "--name", "show", "--watch"), "watch")
    need(until(30, lambda: "shared show" in studio.log("watch")), "no watch")

    def await_bytes(path: str, take: int) -> None:
        if CONTROL:
            until(30, lambda: studio.run("agent-1", "cat", cap, path).stdout == b"%d" % take)

    def turn() -> None:
        take = 0
        while not stop.wait(random.choice([0.05, 0.2, 0.5])):
            take += 1
            fill(top, {f"v{take}/frame": b"%d" % take, "link.tmp": f"v{take}"})
            await_bytes(f"v{take}/frame", take)
            (top / "link.tmp").rename(top / "latest")
            await_bytes("latest/frame", take)
            shutil.rmtree(top / f"v{take - 1}")

    def is_missing() -> bool:
        return studio.run("agent-1", "cat", cap, "latest/frame").returncode == 3

    threading.Thread(target=turn, daemon=True).start()
    was_missing = until(20, is_missing)
    stop.set()
    return not was_missing, f"`cat latest/frame` {'' if was_missing else 'never '}exited 3"


main(test)
