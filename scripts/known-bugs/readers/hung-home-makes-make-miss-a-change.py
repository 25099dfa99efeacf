#!/usr/bin/env python3
"""A node's home hangs while a mount runs. `make` builds from that mount, which is then killed, and the home recovers.
The owner publishes a source that was saved before that build. The next mount shows the owner's time, and `make` keeps
the output of the old bytes. The manual says that the times are forgotten. In the control the home does not hang."""

import os
import signal
import subprocess
import time

from harness import CONTROL, Studio, fill, main, need, system
from harness.disks import move_home_to_a_disk


def test(s: Studio) -> tuple[bool, str]:
    def build(place) -> str:
        system("make", "-s", "-C", work, f"SHOW={place}")
        return (work / "out").read_text()

    home = move_home_to_a_disk(s, "agent-1")
    folder, cap = s.show({"source": b"old"}), s.grant("peer-1", "--follow")
    work = fill(s.top / "work", {"Makefile": "out: $(SHOW)/source\n\tcat $< >out\n"})
    place = s.mounted(cap)
    mount = s.started[-1]
    time.sleep(2)
    edit = fill(s.top / "edit", {"source": b"new"}) / "source"
    time.sleep(1)
    try:
        if not CONTROL:
            system("fsfreeze", "--freeze", home)
        need(build(place) == "old", "no first build")
        time.sleep(7)
        mount.send_signal(signal.SIGKILL)
        time.sleep(1)
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", home], capture_output=True)
    mount.wait(20)
    os.rename(edit, folder / "source")
    s.show({})
    need(s.cat(cap, "source").stdout == b"new", "no new version")
    built = build(s.mounted(cap))
    return built == "new", f"the source is 'new', and after `make` the output is {built!r}"


main(test)
