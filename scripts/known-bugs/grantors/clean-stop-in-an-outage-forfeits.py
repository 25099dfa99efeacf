"""A peer that gets SIGTERM while the grantors are down forfeits its unspent units at its next start.

Every process stops cleanly, as when a site is shut down. `--control` stops the peer first.
"""

from harness import CONTROL, NAMES, Studio, Verdict, fetch, main, need, until


def test(studio: Studio) -> Verdict:
    studio.share("peer-1", {it: b"x" for it in NAMES[:30]})
    cap = studio.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 100)
    url = studio.gateway("agent-1", cap)
    need(all(fetch(url + it)[0] == 200 for it in NAMES[:30]), "a read failed")
    for name in ["peer-1", *studio.grantors] if CONTROL else [*studio.grantors, "peer-1"]:
        studio.stop(name)
    for name in [*studio.grantors, "peer-1"]:
        studio.start(name)
    studio.await_health()
    need(until(30, lambda: not studio.show(cap)["outstanding"]), "units are still out")
    count = studio.show(cap)
    saw = f"after 30 reads of 100, {count['free']} are free and {count['forfeited']} forfeited"
    return not count["forfeited"], saw


main(test)
