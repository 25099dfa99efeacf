"""A grant is renewed beside a paused peer. The peer wakes and gives its units back, but nobody gets them.

`--control` renews once the peer has woken and given them back.
"""

import os
import signal

from harness import CONTROL, NAMES, Reader, Studio, Verdict, main, need, until


def test(s: Studio) -> Verdict:
    def settled(cap: str) -> dict[str, int]:
        need(until(20, lambda: not s.show(cap)["outstanding"]), "units are still out")
        return dict(s.show(cap))

    s.share("peer-1", {name: name.encode() for name in NAMES})
    old = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 10_000)
    Reader(s, "agent-1", old)
    os.kill(s.nodes["peer-1"]["pid"], signal.SIGSTOP)
    s.started[-1].kill()
    need(s.show(old)["outstanding"], "the peer holds no unit")
    new = None if CONTROL else s.ok("admin", "renew", old)
    os.kill(s.nodes["peer-1"]["pid"], signal.SIGCONT)
    spent = settled(old)
    left = settled(new or s.ok("admin", "renew", old))["free"]
    lost = 10_000 - spent["served"] - spent["forfeited"] - left
    return lost == 0, f"{lost} reads were neither spent nor passed on"


main(test)
