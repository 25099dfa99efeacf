#!/usr/bin/env python3
"""A grantor that was off for a while dies at each start, in memory that is ample for the other two.

All three grantors may use 1,200 MiB, and hold a million live capabilities, for which docs/grantors.md gives 0.9 to
1 GiB. One is stopped, and 480,000 jobs start and end meanwhile. When it is started again, it loads its own ledger,
and then the leader's snapshot beside it. It runs out of memory, and does the same after each restart.
The control does the same work before the grantor is stopped, so it needs no snapshot.
The script stands in for a container's limit: it kills a grantor whose anonymous memory passes the cap.
It takes two to three minutes, and 4 GiB of memory.
"""

import contextlib
import threading
import time

from harness import need, until
from harness.by_hand import GRANTORS
from harness.load import together
from harness.machines import main, note

CAP_MIB, STARTS = 1200, 3


def trial(site, control):
    def fan_out(device, cap, times):
        words = "delegate", cap, "--to-from", site.root / "farm", "--reads", 5
        together(lambda _: site.ok(device, *words), range(times), 4)

    def has_caught_up():
        return (site.rows().get(away, {}).get("applied") or 0) >= goal

    def enforce_cap():
        while True:
            for name in GRANTORS:
                with contextlib.suppress(KeyError, OSError):
                    if site.memory_mib(name, "RssAnon") > CAP_MIB:
                        site.running[name].kill()
            time.sleep(0.02)

    threading.Thread(target=enforce_cap, daemon=True).start()
    site.studio()
    site.ok("admin", "limit", "owner", "--capabilities", 2_000_000)
    (site.root / "farm").write_text("\n".join(site.join_many(2000)))
    grant = "grant", "show", "--to", "reader", "--reads", "1g", "--leaves", "2m"
    fan_out("reader", site.ok("owner", *grant), 490)

    leader = site.leader()
    away = next(it for it in GRANTORS if it != leader)
    if not control:
        site.stop(away)
    for _ in range(3):
        jobs = site.ok("owner", *grant)
        fan_out("reader", jobs, 80)
        site.ok("owner", "revoke", jobs)
    if control:
        site.stop(away)
    others = [it for it in GRANTORS if it != away]
    need(
        all(site.running[it].poll() is None for it in others),
        "the cap is too low for a working grantor",
    )
    peak = max(site.memory_mib(it, "VmHWM") for it in others)
    goal = site.rows()[site.leader()]["applied"]

    for start in range(STARTS):
        site.start(away, wait=0)
        until(60, lambda: site.running[away].poll() is not None or has_caught_up(), 0.5)
        note(site.running[away].poll(), site.brief())
        if site.running[away].poll() is None:
            need(has_caught_up(), "it runs, and does not catch up")
            saw = f"it caught up at start {start + 1}, with a peak of {site.memory_mib(away, 'VmHWM')} MiB"
            return start == 0, f"{saw}; the others' was {peak}"
    return (
        False,
        f"it passed {CAP_MIB} MiB at each of {STARTS} starts; the others' peak was {peak} MiB",
    )


main(trial)
