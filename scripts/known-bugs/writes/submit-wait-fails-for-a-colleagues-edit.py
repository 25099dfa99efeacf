#!/usr/bin/env python3
"""Ann submits a file. Bob fetches it, builds on it, and submits with `--wait`, so the mirror has both.

Ann's `submit --wait` has nothing to send, but fails with a conflict, and tells her to redo her change.
In the control he changes another file.
"""

from harness import Verdict, fill, said
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1", others=("reader", "ann", "bob"))
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    hers, his = artists(site)
    site.ok("ann", "submit", fill(hers, {"a/1": "her take"}))
    site.ok("nas", "mirror", "verify", "show")
    site.ok("bob", "get", "show", his, "--delete")
    site.ok("bob", "submit", fill(his, {"a/2" if control else "a/1": "his later take"}), "--wait")
    waited = site.run("ann", "submit", hers, "--wait")
    return waited.returncode == 0, f"with nothing to send, `submit --wait` gave {said(waited)}"


main(trial)
