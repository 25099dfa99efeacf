#!/usr/bin/env python3
"""Idle peers keep two healthy grantors from working, long after the leader has died.

Each grantor has a card that passes 1,000 packets a second each way, with a queue of 1,000. 100 peers only run
`serve`, and the busiest card is a third full. The leader is killed. The cards' queues then fill with dials, and
stay full. A revocation should take under 10 s. It is tried for a minute, and usually needs the cards freed.
The control leaves out the peers, and the same cards elect at once. It takes about 90 s.
"""

import time

from harness import need, until
from harness.by_hand import GRANTORS
from harness.machines import main, note

PEERS, PACKETS, QUEUE = 100, 1000, 1000


def trial(site, control):
    site.studio()
    caps = [site.ok("owner", "grant", "show", "--to", "reader", "--reads", 10) for _ in range(2)]
    if not control:
        site.serve_many(PEERS)
    for name in GRANTORS:
        site.shape(name, PACKETS, QUEUE)
    before = site.packets()
    time.sleep(4)
    calm = max(now - then for now, then in zip(site.packets(), before, strict=False)) // 4
    need(calm < PACKETS, f"the cards are not idle: {calm} packets a second, in and out")
    site.ok("admin", "revoke", caps[0])

    site.kill(site.leader())
    began = time.monotonic()
    is_revoked = until(60, lambda: not site.run("admin", "revoke", caps[1]).returncode)
    took = time.monotonic() - began
    note(site.brief())
    saw = f"the busiest card had carried {calm} of {2 * PACKETS} packets a second"
    if is_revoked:
        return took < 10, f"a revocation was acknowledged {took:.1f} s after the leader died; {saw}"
    for name in GRANTORS:
        site.unshape(name)
    need(
        until(30, lambda: not site.run("admin", "revoke", caps[1]).returncode),
        "a free card does not help",
    )
    return (
        False,
        f"two of three grantors ran, and acknowledged no revocation in {took:.0f} s; {saw}",
    )


main(trial)
