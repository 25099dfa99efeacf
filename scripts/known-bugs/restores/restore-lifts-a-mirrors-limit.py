#!/usr/bin/env python3
"""A mirror allows an owner 1 MiB. A restore does not trust that owner, and it gets its rights back as
docs/backups.md says. Neither `--bytes` nor `mirror deny` binds it any more. The control trusts all."""

from harness import Verdict
from harness.by_hand import Site, main
from harness.site_steps import judge_consent, share_show


def trial(site: Site, control: bool) -> Verdict:
    share_show(site, "m1")
    allow = "m1", "mirror", "allow", "nas", "--bytes", "1MiB"
    site.ok(*allow)
    site.ok("nas", "mirror", "add", "show", "--to", "m1")
    site.ok("admin", "grantor", "backup", site.root / "backup")

    site.stop_all()
    site.restore(site.root / "backup", [], *(["--trust-all"] if control else ["--trust", "m1"]))
    site.ok("admin", "owners", "show", "--add", "nas")
    for device in "nas", "m1":
        (site.home(device) / "group.json").write_bytes(
            (site.home("admin") / "group.json").read_bytes()
        )
        site.start(device)
    site.ok(*allow)
    site.shared("nas", "show", *([] if control else ["--without", "admin"]))
    return judge_consent(site, "show")


main(trial)
