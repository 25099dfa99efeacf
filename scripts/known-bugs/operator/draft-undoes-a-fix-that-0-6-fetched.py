"""After the upgrade, an old draft replaces another owner's fix in a folder that release 0.6 fetched.

The folder fetches the fix with `get --delete`, and is shared once. A draft that is dated years before
the fix is then put back. It needs release 0.6 in OLD_PROGRAM.
`--control` plays it all with the new program.
"""

import os

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = need(os.environ.get("OLD_PROGRAM"), "name release 0.6 in OLD_PROGRAM")
    site.group(["nas", "laptop"])
    site.write("show", {"cut": "first", "notes": "notes"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "laptop")
    site.fetch("laptop", "copy")
    site.write("show", {"cut": "the fix"})
    site.shared("nas", "show")
    site.fetch("laptop", "copy", "--delete")
    site.upgrade()
    site.leader()
    site.shared("laptop", "copy")

    os.utime(site.write("copy", {"cut": "an old draft"}) / "cut", (1e9, 1e9))
    shared = site.share("laptop", "copy")
    cut = site.seen("nas")["cut"]
    return cut == "the fix", f"`share`: {said(shared)}; readers get {cut!r}"


main(trial)
