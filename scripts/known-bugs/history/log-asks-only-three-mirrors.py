#!/usr/bin/env python3
"""A share has three mirrors, which are off while the owner publishes two changes of a plate. They come back, and catch
up. Every peer is on, and nothing was pruned. A holder's `log` lists neither version, exits with 0, and says that no
running peer has them. The publisher has them, and is never asked. In the control there are two mirrors."""

from harness import CONTROL, Studio, main, said
from harness.studio_steps import add_mirror, await_mirrors

MIRRORS = ["peer-2", "peer-3", "peer-4"][: 2 if CONTROL else 3]


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    for name in MIRRORS:
        add_mirror(s, name)
    s.grant("peer-1", "--follow", "--path", "plates")
    for name in MIRRORS:
        s.stop(name)
    for take in b"take 2", b"take 3":
        s.show({"plates/1": take})
    for name in MIRRORS:
        s.start(name)
    await_mirrors(s)
    numbers = [it["number"] for it in s.json("agent-1", "log", "show")]
    return numbers == [
        3,
        2,
    ], f"the holder's `log` has the versions {numbers}: {said(s.run('agent-1', 'log', 'show'))}"


main(test, peers=4)
