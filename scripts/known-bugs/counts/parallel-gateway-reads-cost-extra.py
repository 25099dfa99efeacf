"""Eight threads read 200 small files once each through a gateway with no cache, and many cost two units.

Control: one thread reads them.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, NAMES, Reader, Studio, main, need


def test(s: Studio) -> tuple[bool, str]:
    s.share("peer-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 4000)
    reader = Reader(s, "agent-1", cap)
    with ThreadPoolExecutor(1 if CONTROL else 8) as pool:
        need(set(pool.map(reader.read, NAMES)) == {"ok"}, "a read failed")
    s.ok("peer-1", "revoke", cap, "--wait")
    cost = s.show(cap)["served"]
    return cost <= 220, f"200 reads cost {cost} units"


main(test)
