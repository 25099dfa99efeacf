#!/usr/bin/env python3
"""A peer must be reachable while a relay runs.

Three of five relays stop. A laptop and its callers use only its three first choices, running or
not, so nobody reaches it through the other two. With random keys this befalls one peer in ten, so
the script picks which relays stop.

In the control the three last choices stop.
"""

from harness import Site, Verdict, main, need, own_network, said, within

WORD = (1 << 64) - 1


def rank(device: str, relay: str) -> int:
    """As `own_relays` in crates/model/src/ways.rs. The highest comes first."""
    word = 0
    for key in (device, relay):
        word ^= int.from_bytes(bytes.fromhex(key)[:8], "little")
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & WORD
    word = (word ^ word >> 27) * 0x94D049BB133111EB & WORD
    return word ^ word >> 31


def trial(s: Site, control: bool) -> Verdict:
    s.group()
    s.join("laptop")
    relays = [f"relay-{n}" for n in range(5)]
    for relay in relays:
        s.join(relay, "--relay")
    laptop = s.ok("laptop", "id")
    relays.sort(key=lambda it: rank(laptop, s.ok(it, "id")), reverse=control)
    for relay in relays:
        s.start(relay, "relay", "--listen", s.address())
    # Nothing listens at the advertised address, as behind a router.
    s.start("laptop", "serve", "--listen", "0.0.0.0:7401", "--advertise", s.address())
    s.write("show", {"plate": "one"})
    s.share("laptop", "show")
    cap = s.ok("laptop", "grant", "show", "--to", "reader", "--reads", 100)

    def reads() -> bool:
        return s.run("reader", "cat", cap, "plate").returncode == 0

    need(within(20, reads), "the laptop was never reached through a relay")
    s.stop(*relays[2:])
    # docs/relays.md gives running peers a minute.
    is_read = within(70, reads)
    return is_read, said(s.run("reader", "cat", cap, "plate"))


own_network()
main(trial)
