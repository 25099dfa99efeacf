#!/usr/bin/env python3
"""A share's only mirror has one folder, and a reader has a pinned grant of that folder. The owner saves
a file elsewhere, and follows the advice of `share --wait` to appoint a full mirror.

`mirror add` then fails for as long as the grant lives, though all that it names has two copies.
In the control the owner saves a file in the mirror's folder.
"""

from harness import Verdict, said
from harness.by_hand import Site, main
from harness.site_steps import share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1", "m2", others=("reader", "ann", "bob"))
    site.ok("nas", "mirror", "add", "show", "--to", "m1", "--path", "a")
    site.ok("nas", "grant", "show", "--to", "reader", "--reads", 100, "--path", "a")
    site.write("show", {"a/1" if control else "b/1": "a later take"})
    site.share("nas", "show", "--wait")
    tries = [site.run("nas", "mirror", "add", "show", "--to", "m2") for _ in range(3)]
    return tries[-1].returncode == 0, f"the third `mirror add` gave {said(tries[-1])}"


main(trial)
