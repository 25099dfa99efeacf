"""`--passes` allows for one crash, but a team's grant forfeits a window for each member.

Six members each read every file once under `--passes 6`. The peer is killed once, and restarted.
Control: the peer is stopped cleanly.
"""

import signal
import time

from harness import CONTROL, NAMES, Reader, main

MEMBERS = [f"agent-{n}" for n in range(1, 7)]


def test(s):
    s.share("peer-1")
    s.ok("admin", "team", "add", "farm")
    for member in MEMBERS:
        s.ok("admin", "team", "member", "farm", member)
    cap = s.ok("peer-1", "grant", "show", "--to", "team:farm", "--passes", len(MEMBERS))
    readers = [Reader(s, member, cap) for member in MEMBERS]
    for reader in readers:
        reader.read_all(20)
    s.stop("peer-1", signal.SIGTERM if CONTROL else signal.SIGKILL)
    s.start("peer-1")
    deadline = time.monotonic() + 40
    for reader in readers:
        while reader.served() < len(NAMES) and time.monotonic() < deadline:
            if reader.read(NAMES[reader.served()]) == "exhausted":
                break
    served, wanted, shown = (
        sum(it.served() for it in readers),
        len(NAMES) * len(MEMBERS),
        s.show(cap),
    )
    return served == wanted, (
        f"{served} of {wanted} files were read; granted {shown['granted']}, forfeited {shown['forfeited']}"
    )


main(test, agents=len(MEMBERS))
