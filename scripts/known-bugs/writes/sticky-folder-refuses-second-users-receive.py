#!/usr/bin/env python3
"""An artist shares a folder of mode 3775. The farm's user, in the same group and also an owner, must be able to
receive into it. In the control the folder has mode 2775.
"""

import os

from harness import CONTROL, Studio, fill, main, why


def as_users(s: Studio, users: dict[str, int]) -> None:
    """Each device runs as its own Unix user, in group 3000 and with the umask 002."""
    os.umask(0o002)
    for folder in s.top, s.homes:
        folder.chmod(0o755)
    prefix = {
        name: ["setpriv", f"--reuid={uid}", f"--regid={uid}", "--groups=3000"]
        for name, uid in users.items()
    }
    for name, uid in users.items():
        s.stop(name)
        s.system("chown", "-R", f"{uid}:{uid}", s.homes / name)
        s.nodes[name]["command"][:0] = prefix[name]
        s.start(name)
    line = s.line
    s.line = lambda device, *args: prefix.get(device, []) + line(device, *args)


def test(s: Studio) -> tuple[bool, str]:
    as_users(s, {"peer-1": 3001, "peer-2": 3002})
    show = fill(s.top / "show", {"plate": b"plate"})
    s.system("chown", "-R", "3001:3000", show)
    show.chmod(0o2775 if CONTROL else 0o3775)
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    done = s.run("peer-2", "receive", "show", "--folder", show)
    if done.returncode:
        return False, f"`receive` gave {why(done)}"
    done = s.put(s.writer(), "out/f", b"frame")
    return done.returncode == 0, f"`put` gave {why(done)}"


main(test, peers=2)
