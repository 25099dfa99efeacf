#!/usr/bin/env python3
"""After the night's backup, an owner tags version 1 as `approved`. The grantors are lost, and restored by the guide.
The owner and the mirror both survive. No step and no command says that the tag is gone, and the usual
`prune --keep 1` deletes the only copy of the approved file. The control tags before the backup."""

from harness import places_of, said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault"])
    site.write(
        "show", {"cut.mov": "the approved cut", **{f"plates/{n}": f"plate {n}" for n in range(8)}}
    )
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.write("show", {"cut.mov": "a later try"})
    site.shared("nas", "show", "--wait")
    steps = [
        ("admin", "grantor", "backup", site.root / "backup"),
        ("nas", "tag", "show", "approved", 1),
    ]
    for step in reversed(steps) if control else steps:
        site.ok(*step)
    site.lose_and_restore()
    first = site.share("nas", "show", "--wait")
    done = site.run("nas", "prune", "show", "--keep", 1)
    left = len(places_of(b"the approved cut", site.root))
    was_told = "approved" in first.stdout + first.stderr + done.stderr
    return left > 0 or was_told, f"the approved cut has {left} copies; `prune`: {said(done)}"


main(trial)
