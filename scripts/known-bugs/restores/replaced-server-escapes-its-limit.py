#!/usr/bin/env python3
"""The guide to a lost server, with `--bytes` on its `mirror allow`.

The copy stays charged to the removed server. So the new one passes its limit, and `mirror deny` says that
the peer no longer mirrors for it, and ends nothing. The control loses no server.
"""

from harness import Verdict
from harness.by_hand import Site, main
from harness.site_steps import judge_consent, lose, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1")
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    folder = "show" if control else "restored"
    if not control:
        lose(site, "nas", "--transfer-to", "admin")
        site.join("nas")
        site.ok("admin", "owners", "show", "--add", "nas")
    site.ok("admin", "mirror", "allow", "nas", "--on", "m1", "--bytes", "1MiB")
    if not control:
        cap = site.ok("admin", "grant", "show", "--version", 1, "--to", "nas", "--passes", 1)
        site.ok("nas", "get", cap, site.root / folder)
        site.shared("nas", folder)
        site.serve("nas")
    return judge_consent(site, folder)


main(trial)
