#!/usr/bin/env python3
"""The publisher stops being an owner, and goes on serving. The new owner then publishes one folder.

That `share` exits with 0 and no note, and dismisses the only peer that has the other folders. The new
owner's own capabilities, pinned and following, can no longer read them. The control keeps both owners.
"""

from harness import Verdict, need, said
from harness.by_hand import Site, main
from harness.site_steps import FILES, read, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "ben")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("ben", "get", "show", site.root / "work", "--path", "a")
    terms = "grant", "show", "--to", "reader", "--reads", 100
    caps = site.ok("ben", *terms), site.ok("ben", *terms, "--follow")
    if not control:
        site.ok("ben", "owners", "show", "--remove", "nas")
    need(all(read(site, it, "b/1") == FILES["b/1"] for it in caps), "the share cannot be read")

    site.write("work", {"a/1": "a1 two"})
    shared = site.share("ben", "work", "--path", "a")
    got = [read(site, it, "b/1") for it in caps]
    is_right = got == [FILES["b/1"]] * 2 or "nas" in shared.stderr
    return is_right, f"`share` gave {said(shared)}; an untouched file then gives {got}"


main(trial)
