#!/usr/bin/env python3
"""A device has two mounts of one following capability, and its home hangs. One mount is held up for a moment while a version
comes. A program reads the new file in the other mount, and then the old one in this. docs/capabilities.md says that a device never
goes back, and docs/mount.md that it may here. In the control the home does not hang."""

import signal
import subprocess
import threading

from harness import CONTROL, Studio, main, need, system, until
from harness.disks import move_home_to_a_disk
from harness.studio_steps import add_mirror


def test(s: Studio) -> tuple[bool, str]:
    home = move_home_to_a_disk(s, "agent-1")
    s.show({"v": b"0"})
    add_mirror(s)
    cap = s.grant("peer-1", "--follow")
    quick, slow = s.mounted(cap) / "v", s.mounted(cap) / "v"
    process, steps_back = s.started[-1], 0
    need(quick.read_bytes() == slow.read_bytes(), "the mounts differ")
    try:
        if not CONTROL:
            system("fsfreeze", "--freeze", home)
        for newest in (b"%d" % it for it in range(1, 11)):
            process.send_signal(signal.SIGSTOP)
            s.show({"v": newest})
            need(
                until(20, lambda: quick.read_bytes() == newest), "the running mount did not follow"
            )
            threading.Timer(0.2, process.send_signal, [signal.SIGCONT]).start()
            steps_back += slow.read_bytes() != newest
            need(until(20, lambda: slow.read_bytes() == newest), "the other mount did not follow")
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", home], capture_output=True)
    return not steps_back, f"the device went back a version in {steps_back} of 10 rounds"


main(test, peers=2)
