"""A grant is renewed beside a paused peer. The peer wakes and gives its units back, but nobody gets them.

`--control` renews once the peer has woken and given them back.
"""

import contextlib
import hashlib
import http.client
import itertools
import os
import signal
import threading
import time
import urllib.request

from harness import CONTROL, Studio, Verdict, main, need, until

# With no digits they are no sequence, so nothing is read ahead.
LETTERS = str.maketrans("0123456789", "ghijklmnop")
NAMES = [hashlib.md5(bytes(n)).hexdigest()[:12].translate(LETTERS) for n in range(600)]


def test(s: Studio) -> Verdict:
    def settled(cap: str) -> dict[str, int]:
        need(until(20, lambda: not s.status(cap)["outstanding"]), "units are still out")
        return dict(s.status(cap))

    def read_steadily() -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            for name in itertools.cycle(NAMES):
                served.append(urllib.request.urlopen(url + name).read())
                time.sleep(0.01)

    s.show({name: name.encode() for name in NAMES})
    old = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 10_000)
    url, served = s.gateway(old, "--cache-mib", 0, "--disk-cache", 0), []
    threading.Thread(target=read_steadily, daemon=True).start()
    need(until(60, lambda: len(served) >= 100), "no reads are served")
    os.kill(s.nodes["peer-1"]["pid"], signal.SIGSTOP)
    s.started[-1].kill()
    need(s.status(old)["outstanding"], "the peer holds no unit")
    new = None if CONTROL else s.ok("admin", "renew", old)
    os.kill(s.nodes["peer-1"]["pid"], signal.SIGCONT)
    spent = settled(old)
    left = settled(new or s.ok("admin", "renew", old))["free"]
    lost = 10_000 - spent["served"] - spent["forfeited"] - left
    return lost == 0, f"{lost} reads were neither spent nor passed on"


main(test)
