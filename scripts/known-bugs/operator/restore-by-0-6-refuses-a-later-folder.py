"""Release 0.6 restores a group, and after the upgrade the only owner's later folder is refused.

It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

import os

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = need(os.environ.get("OLD_PROGRAM"), "name release 0.6 in OLD_PROGRAM")
    site.group(["nas"])
    site.write("show", {"cut": "first"})
    site.shared("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show")
    site.lose_and_restore()

    site.stop_all()
    site.program = site.new
    for name in "n1", "n2", "n3", "nas":
        site.start(name)
    site.leader()
    shared = site.share("nas", "show")
    return shared.returncode == 0, f"`share`: {said(shared)}"


main(trial)
