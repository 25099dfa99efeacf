#!/usr/bin/env python3
"""`grant --edit` to over 256 holders fails on an owner whose home's disk is full. Release 0.8 granted.

The grant is two requests, and the last one's file must now list the other. That needs a block, where the
empty files did not. A smaller grant still works, as does one from a home that takes no file at all.

`--control` grants to 256.
"""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Studio, Verdict, main, why

HOLDERS = 256 if CONTROL else 257


def test(s: Studio) -> Verdict:
    def join(number: int) -> None:
        subprocess.run(s.line(f"home-{number}", "join"), input=invitation, capture_output=True)

    s.receiving()
    s.ok("admin", "team", "add", "artist")
    invitation = s.ok("admin", "invite", "--team", "artist", "--uses", HOLDERS).encode()
    list(ThreadPoolExecutor(4).map(join, range(HOLDERS)))
    s.mount(s.homes / "producer", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs")
    invitation = s.ok("admin", "invite", "producer").encode()
    subprocess.run(s.line("producer", "join"), input=invitation, capture_output=True)
    s.ok("peer-1", "owners", "show", "--add", "producer")
    with contextlib.suppress(OSError):
        (s.homes / "producer/filler").write_bytes(bytes(2 << 20))

    holders = ",".join(f"artist-{it + 1}" for it in range(HOLDERS))
    terms = "--to", holders, "--edit", "--reads", 100, "--writes", 100
    done = s.run("producer", "grant", "show", *terms)
    return (
        not done.returncode,
        f"it printed {len(done.stdout.splitlines())} ids, and gave {why(done)}",
    )


main(test)
