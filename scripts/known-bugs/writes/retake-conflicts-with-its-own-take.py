#!/usr/bin/env python3
"""An editor renders into a folder outside her copy, and delivers it with `put --replace`. One frame has
the bytes that her copy has fetched.

Her next retake is refused, as she herself "has changed" the other frame. In the control no frame is equal.
"""

from harness import Verdict, said
from harness.by_hand import Site, main
from harness.site_steps import FILES, artists, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, others=("reader", "ann", "bob"))
    artists(site)
    out = site.write("renders", {"1": "another slate" if control else FILES["a/1"], "2": "take 1"})
    site.ok("ann", "put", "show", out, "--path", "a", "--replace")
    site.write("renders", {"2": "take two"})
    again = site.run("ann", "put", "show", out, "--path", "a", "--replace")
    return again.returncode == 0, f"the retake gave {said(again)}"


main(trial)
