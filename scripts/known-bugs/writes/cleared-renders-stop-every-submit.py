#!/usr/bin/env python3
"""An artist may edit `a`, and deliver renders to `b` under a write capability. She renders into `b` of
her copy, puts that, and clears the renders from her disk.

Every `submit` of the copy is then refused, and neither piece of advice helps. In the control she renders outside the copy.
"""

import shutil

from harness import Verdict, fill, said
from harness.by_hand import Site, main
from harness.site_steps import share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    site.ok("nas", "receive", "show")
    grant = ("nas", "grant", "show", "--to", "ann", "--writes", 100)
    edit = site.ok(*grant, "--edit", "--reads", 1000, "--path", "a")
    write = site.ok(*grant, "--path", "b")
    hers = site.root / "ann-copy"
    site.ok("ann", "get", edit, hers, "--delete")
    renders = fill(site.root / "renders" if control else hers / "b", {"r.0001.exr": "a frame"})
    site.ok("ann", "put", write, renders, "--path", "b")
    shutil.rmtree(renders)

    first = site.run("ann", "submit", fill(hers, {"a/1": "her edit"}))
    site.ok("ann", "get", edit, hers, "--delete")
    plain, deleting = site.run("ann", "submit", hers), site.run("ann", "submit", hers, "--delete")
    saw = f"after the advised `get --delete`, `submit` gave {said(plain)}, and with --delete {said(deleting)}"
    return 0 in (first.returncode, plain.returncode), saw


main(trial)
