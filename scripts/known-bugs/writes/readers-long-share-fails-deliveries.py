#!/usr/bin/env python3
"""An owner whose Unix user can only read the folder runs a `share` that hashes for over 40 s, on a slow disk. It is at
work all the time, so a `put` must wait or succeed. In the control that user may write in the folder.
"""

import os

from harness import CONTROL, Studio, fill, main, need, until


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
    show, disk = fill(s.top / "show", {"plate": b"plate"}), fill(s.top / "disk", {"old": b"old"})
    s.system("chown", "-R", "3001:3000", show)
    show.chmod(0o2775 if CONTROL else 0o755)
    (show / "archive").mkdir()
    s.spawn(["bindfs", "-f", "--read-rate=1M", disk, show / "archive"], "bindfs")
    s.mounts.append(show / "archive")
    need(until(10, (show / "archive/old").exists), s.log("bindfs"))
    os.umask(0o002 if CONTROL else 0o022)
    s.ok("peer-1", "share", show, "--name", "show", "--settle", 0)
    s.ok("peer-1", "receive", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    cap = s.writer()
    os.utime(fill(disk, {"movie": os.urandom(45 << 20)}) / "movie", (1e9, 1e9))
    share = s.spawn(s.line("peer-2", "share", show, "--name", "show", "--settle", 0), "share")
    has_read = lambda: "hashing" in s.log("share")
    need(until(20, has_read) and share.poll() is None, s.log("share"))
    put = s.spawn(s.line("agent-2", "put", cap, s.local(b"frame"), "--path", "out/f"), "put")
    until(38, lambda: put.poll() is not None)
    need(share.poll() is None, f"`share` ended too soon: {s.log('share')[-200:]}")
    return (
        not put.poll(),
        f"`put` has exit code {put.poll()} {s.log('put')[-200:]!r}, while `share` is at work",
    )


main(test, peers=2, mounts=True)
