#!/usr/bin/env python3
"""An owner withdraws a file after the group's backup. The group is restored, the owner shares its
folder again, and then an earlier copy that has no record.

The file must not return. In the control the backup is made after the withdrawal.
"""

import shutil
import signal

from harness import CONTROL, fill, main, need, until, why


def restore(s, backup):
    for name in ["peer-1", "grantor-1", "grantor-2", "grantor-3"]:
        s.stop(name, signal.SIGKILL)
    founder = s.ok("admin", "id")

    def start_grantor(name):
        s.spawn(s.line(name, "grantor", "run", "--listen", f"{s.ip}:0", "--founder", founder), name)
        need(until(20, lambda: "listening " in s.log(name)), f"{name} did not start")
        return s.log(name).split("listening ")[1].split()[0]

    endpoints = [start_grantor(f"new-{it}") for it in range(3)]
    s.ok("admin", "grantor", "restore", backup, *endpoints, "--trust-all")
    for device in "peer-1", "agent-1":
        shutil.copy(s.homes / "admin/group.json", s.homes / device)
    s.start("peer-1")


def test(s):
    files = {"a.exr": b"a" * 900, "b.exr": b"b" * 900, "bid": b"secret"}
    folder, backup = fill(s.top / "show", files), s.top / "backup"
    s.ok("peer-1", "share", folder, "--name", "show")
    if not CONTROL:
        s.ok("admin", "grantor", "backup", backup)
    (folder / "bid").unlink()
    s.ok("peer-1", "share", folder, "--name", "show")
    if CONTROL:
        s.ok("admin", "grantor", "backup", backup)
    restore(s, backup)
    s.ok("peer-1", "share", folder, "--name", "show", "--allow-exposure")
    need(until(20, lambda: s.cat(s.grant("peer-1"), "bid").returncode == 3), "it is not withdrawn")

    done = s.run("peer-1", "share", fill(s.top / "copy", files), "--name", "show")
    if s.cat(s.grant("peer-1"), "bid").stdout == b"secret":
        return False, f"`bid` can be read again after {why(done)}"
    return True, f"`bid` stays withdrawn after {why(done)}"


main(test, peers=1)
