#!/usr/bin/env python3
"""Between a restore and its first `share`, `tag` takes the backup's version for the newest.

An owner wants to mark the present state before it shares again, and runs `tag` with no version. `grant`, `revert`
and `prune` refuse then, as there may be later versions. `tag` exits with 0, and names the backup's version. It is
right if `tag` fails, or names the last version that was published. In the control the owner shares first.
"""

from harness import said
from harness.by_hand import Site, main
from harness.site_steps import read_version


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "mirror"])
    site.write("show", {"comp/a": "the draft"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("show", {"comp/a": "the final"})
    site.shared("nas", "show", "--wait")
    site.lose_and_restore()
    if control:
        site.shared("nas", "show", "--wait")
    tagged = site.run("nas", "tag", "show", "at-restore")
    if tagged.returncode:
        return True, f"`tag` gave {said(tagged)}"
    site.shared("nas", "show", "--wait")
    got = read_version(site, "at-restore", "comp/a")
    return got == "the final", f"the tag reads {got!r}, after `tag` gave {said(tagged)}"


main(trial)
