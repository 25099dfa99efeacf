#!/usr/bin/env python3
"""After a restore, one `get --path` makes a second owner's folder conflict wherever it is only behind.

The group is restored, and the first owner shares. The second owner catches up on its own shot with
`get --delete --path`, edits it, and shares. `share` publishes nothing, and says that the folder "would undo
changes" to files that it never touched. It offers `--allow-revert`, which would undo those changes. The manual says
that the other folders are then only behind. The control leaves out the restore.
"""

from harness import said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "mirror", "sup"])
    site.write("show", {"sh010/a": "a draft", "sh020/b": "a draft too", "plate": "a plate " * 20})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.ok("nas", "owners", "show", "--add", "sup")
    site.ok("sup", "get", "show", site.root / "copy", "--delete")
    site.write("show", {"sh010/a": "the fix"})
    site.shared("nas", "show", "--wait")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    if not control:
        site.lose_and_restore()
    site.shared("nas", "show")
    site.ok("sup", "get", "show", site.root / "copy", "--delete", "--path", "sh020")
    site.write("copy", {"sh020/b": "the edit"})
    shared, seen = site.share("sup", "copy"), site.seen("nas")
    return (seen["sh010/a"], seen["sh020/b"]) == (
        "the fix",
        "the edit",
    ), f"`share` gave {said(shared)}"


main(trial)
