#!/usr/bin/env python3
"""A watched folder is deleted in the steps of a slow `rm -rf`, just after a save. The watch makes a new
record in it, so the last step fails. In the control the watch has ended before."""

import os
import shutil
import signal

from harness import CONTROL, Studio, fill, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(12)})
    watch, record = s.watch("peer-1", show), show / ".countdown"
    if CONTROL:
        watch.terminate()
        watch.wait(20)
    else:
        # The pause stands for the half second between two versions.
        watch.send_signal(signal.SIGSTOP)
        os.waitpid(watch.pid, os.WUNTRACED)
    fill(show, {"plates/0": b"saved"})
    shutil.rmtree(record)
    if not CONTROL:
        watch.send_signal(signal.SIGCONT)
        need(until(30, lambda: "version 2" in s.log("watch-peer-1")), "the save was not published")
        until(10, record.exists)
    shutil.rmtree(show / "plates")
    try:
        show.rmdir()
    except OSError as error:
        return False, f"{error.strerror}: {[it.name for it in show.iterdir()]}"
    return True, "the folder was deleted"


main(test)
