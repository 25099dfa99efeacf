"""After the upgrade, a restore revives an exclude that had ended under release 0.6.

`nas` shares with an exclude. `laptop` ends it, and publishes a file there. The group is backed up and
restored, and each owner shares its unchanged folder. Release 0.6 remembered an exclude with no number,
so that is taken out of the home here. If RELEASE_0_6 names that program, it does the first part.
`--control` leaves the number in.
"""

import json
import os

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    is_real = "RELEASE_0_6" in os.environ and not control
    if is_real:
        site.program = os.environ["RELEASE_0_6"]
    site.group(["nas", "laptop"])
    site.write("show", {"cut": "cut", "comp/test": "test"})
    site.shared("nas", "show", "--exclude", "/comp")
    site.ok("nas", "owners", "show", "--add", "laptop")
    site.fetch("laptop", "copy")
    site.write("copy", {"comp/final": "final"})
    site.shared("laptop", "copy", "--unexclude", "/comp")
    need("comp/final" in site.seen("laptop"), "the file was not published")
    if is_real:
        site.upgrade()
        site.leader()
    elif not control:
        remembered = site.home("nas") / "excludes-show.json"
        remembered.write_text(json.dumps(json.loads(remembered.read_text()) | {"number": None}))

    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.lose_and_restore()
    site.shared("laptop", "copy")
    shared = site.share("nas", "show")
    files = sorted(site.seen("laptop"))
    return "comp/final" in files, f"`share` on nas: {said(shared)}; the share has {files}"


main(trial)
