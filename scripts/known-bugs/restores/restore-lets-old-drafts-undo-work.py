#!/usr/bin/env python3
"""After a restore, an old draft replaces any edit that was made since the backup, with no question.

After the backup, Ann submits fixes of two files, and Bob and a second owner fetch them. The group is restored by
the manual, with every device serving, and takes her version up. Bob and the owner then each copy an old draft over
one of the files. `submit` and `share` both exit with 0, and undo her fixes. They should ask for `--allow-revert`,
"as if there had been no restore". In the control the backup is taken after her fixes, and both refuse.
"""

from harness import said
from harness.by_hand import Site, main
from harness.site_steps import let_ann_edit, submit

DRAFTS = {"comp/a": "draft a", "comp/b": "draft b"}
FIXES = {"comp/a": "Ann's fix of a", "comp/b": "Ann's fix of b"}


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def let_bob_edit() -> None:
        site.ok("nas", "grant", "show", "--to", "bob", "--edit", "--reads", 1000, "--writes", 1000)

    site.group(["nas", "mirror", "sup"], others=("reader", "ann", "bob"))
    site.write("show", DRAFTS)
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.ok("nas", "owners", "show", "--add", "sup")
    let_ann_edit(site)
    let_bob_edit()
    site.ok("admin", "grantor", "backup", site.root / "backup")
    submit(site, FIXES, "--wait")
    for device in "bob", "sup":
        site.ok(device, "get", "show", site.root / f"copy of {device}", "--delete")
    if control:
        site.ok("admin", "grantor", "backup", site.root / "backup")
    site.lose_and_restore(others=("reader", "ann", "bob"))
    site.shared("nas", "show", "--wait")
    site.shared("sup", "copy of sup")
    site.ok("nas", "receive", "show")
    let_bob_edit()

    submitted = site.run("bob", "submit", site.write("copy of bob", {"comp/a": DRAFTS["comp/a"]}))
    site.write("copy of sup", {"comp/b": DRAFTS["comp/b"]})
    shared, seen = site.share("sup", "copy of sup"), site.seen("nas")
    return (
        seen == FIXES,
        f"the share has {seen}; `submit` gave {said(submitted)}, and `share` {said(shared)}",
    )


main(trial)
