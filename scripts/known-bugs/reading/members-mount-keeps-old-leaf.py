"""A member's mount of its team's grant says that it is revoked once its leaf has been renewed.

With --control it is mounted after the renewal.
"""

import re

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("show", {"first": "1", "second": "2"})
    studio.ok("peer-1", "countdown share show --name show")
    studio.ok("admin", "countdown team add farm; countdown team member farm agent-1")
    cap = studio.follow(to="team:farm")
    need(studio.read(cap, "first") == "1", "the member cannot read")
    leaf = re.search(r"(\w{16}) +agent-1", studio.ok("peer-1", f"countdown tree {cap}"))[1]
    steps = [("agent-1", f"countdown mount {cap} m"), ("peer-1", f"countdown renew {leaf}")]
    try:
        for step in reversed(steps) if CONTROL else steps:
            studio.ok(*step)
        is_over = lambda: studio.json("peer-1", f"countdown show {leaf}")["outstanding"] == 0
        need(within(30, is_over), "the old leaf still has units out")
        need(studio.read(cap, "first") == "1", "a new program cannot read")
        reads = lambda: studio.sh("agent-1", "cat m/second").stdout == "2"
        is_right = within(10, reads)
        return is_right, "it reads" if is_right else "the mount is refused, though `cat` is served"
    finally:
        studio.sh("agent-1", "umount -l m")


run(check)
