#!/usr/bin/env python3
"""A watched folder is deleted in the steps of a slow `rm -rf`, just after a save. The watch makes a new
record in it, so the last step fails. In the control the watch has published the save before."""

import shutil
import signal
import time

from harness import CONTROL, Studio, fill, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(12)})
    watch = s.watch("peer-1", show)
    time.sleep(1)
    if not CONTROL:
        # The pause stands for the half second between two versions.
        watch.send_signal(signal.SIGSTOP)
    fill(show, {"plates/0": b"saved"})
    if CONTROL:
        need(until(15, lambda: "version 2" in s.log("watch-peer-1")), "the save was not published")
    time.sleep(1)
    shutil.rmtree(show / ".countdown")
    watch.send_signal(signal.SIGCONT)
    need(until(15, lambda: "version 2" in s.log("watch-peer-1")), "the save was not published")
    time.sleep(1)
    shutil.rmtree(show / "plates")
    try:
        show.rmdir()
    except OSError as error:
        return False, f"{error.strerror}: {[it.name for it in show.iterdir()]}"
    return True, "the folder was deleted"


main(test)
