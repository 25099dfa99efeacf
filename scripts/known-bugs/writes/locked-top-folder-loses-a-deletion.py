#!/usr/bin/env python3
"""The top folder has mode 2755, and its group may write in `shots`. Both users have the umask 002. The artist shares
a new file, and the lead deletes it and shares. It must leave the share. In the control the top has mode 2775.
"""

import os

from harness import CONTROL, Studio, fill, main, need, why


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
    show = fill(s.top / "show", {f"shots/{n}": b"plate %d" % n for n in range(8)})
    s.system("chown", "-R", "3001:3000", show)
    show.chmod(0o2775 if CONTROL else 0o2755)
    s.ok("peer-1", "share", show, "--name", "show", "--settle", 0)
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    os.chown(fill(show, {"shots/wrong": b"wrong"}) / "shots/wrong", 3002, 3000)
    s.ok("peer-2", "share", show, "--name", "show", "--settle", 0)
    need(s.newest("shots/wrong") == b"wrong", "the file was not shared")
    (show / "shots/wrong").unlink()
    done = s.run("peer-1", "share", show, "--name", "show", "--settle", 0)
    is_listed = "wrong" in s.ok("agent-1", "ls", s.grant("peer-1"), "shots")
    return not is_listed, f"`share` gave {why(done)}; the share lists the file: {is_listed}"


main(test, peers=2)
