#!/usr/bin/env python3
"""`/a/bids/` is excluded, and an artist keeps a bid there in her copy. She renames `a`, and submits.

`share` refuses the same rename, but `submit` publishes the bid. In the control she renames another folder.
"""

from harness import Verdict, fill, said
from harness.by_hand import Site, main
from harness.site_steps import artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    site.write("show", {".countdownignore": "/a/bids/\n"})
    site.shared("nas", "show")
    hers, _ = artists(site)
    site.ok("ann", "submit", fill(hers, {"a/bids/price": "the price"}))
    (hers / ("b" if control else "a")).rename(hers / "old")
    sent = site.run("ann", "submit", hers, "--delete")
    is_out = "the price" in site.seen("nas").values()
    return not is_out, f"`submit` gave {said(sent)}; a reader gets the bid: {is_out}"


main(trial)
