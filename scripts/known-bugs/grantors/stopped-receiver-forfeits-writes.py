"""A receiver stops hearing the grantors during a `put`, and gets SIGTERM. Unspent writes are forfeited.

`--control` leaves the network whole.
"""

import time

from harness import CONTROL, NAMES, Studio, Verdict, main, need, tool, until

RECEIVER = "127.9.8.1"


def test(s: Studio) -> Verdict:
    s.stop("peer-1")
    s.nodes["peer-1"]["command"] += ["--dial-from", RECEIVER]
    s.start("peer-1")
    s.share("peer-1")
    s.ok("peer-1", "receive", "show")
    job = s.folder("job", {name + take: b"frame" for name in NAMES for take in "abcde"})
    ports = ", ".join(s.address(it).split(":")[1] for it in s.grantors)
    drop = f"type filter hook input priority 0; ip daddr {RECEIVER} tcp sport {{ {ports} }} drop;"

    def forfeited_by_a_stop(path: str) -> int:
        cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 100_000)
        put = s.spawn(s.line("agent-1", "put", cap, job, "--path", path), "put")
        need(until(30, lambda: s.show(cap)["served"] > 50), "the put did not begin")
        if not CONTROL:
            tool("nft", "-f", "-", feed=f"table ip cut {{\nchain in {{ {drop} }}\n}}\n")
            time.sleep(0.3)
        s.stop("peer-1")
        put.kill()
        if not CONTROL:
            tool("nft", "delete", "table", "ip", "cut")
        s.start("peer-1")
        return int(s.show(cap)["forfeited"])

    lost = [forfeited_by_a_stop(path) for path in "abcd"]
    return not any(lost), f"four clean stops forfeited these writes: {lost}"


main(test, agents=1)
