"""The first `share` of a fetched copy refuses an edit that keeps the file's date, to the second.

`exiftool -P` edits like that. The copy is of a mirror's tree, or is made by `get` with `--get`.
`--control` keeps the nanoseconds too.
"""

import os
import sys

from harness import Site, main, need, said, system, within

SECOND = 10**9


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "laptop"])
    date = 1_700_000_000 * SECOND + SECOND // 2
    os.utime(site.write("show", {"still": "still", "notes": "notes"}) / "still", ns=(date, date))
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "laptop")
    if "--get" in sys.argv:
        site.fetch("laptop", "copy")
    else:
        site.ok("nas", "mirror", "add", "show", "--to", "laptop")
        tree = site.home("laptop") / "mirrors/show/newest"
        need(within(10, (tree / "still").exists), "the mirror has no tree")
        system("cp", "-a", f"{tree}/.", site.root / "copy")
        system("chmod", "-R", "u+w", site.root / "copy")

    kept = date if control else date // SECOND * SECOND
    os.utime(site.write("copy", {"still": "still, tagged"}) / "still", ns=(kept, kept))
    shared = site.share("laptop", "copy")
    still = site.seen("nas")["still"]
    return still == "still, tagged", f"`share`: {said(shared)}; readers get {still!r}"


main(trial)
