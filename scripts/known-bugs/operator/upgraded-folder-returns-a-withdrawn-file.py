"""After the upgrade, a folder that release 0.6 shared again after an `unshare` brings back a withdrawn file.

Another owner withdraws a bid after the upgrade. The first folder excludes `*.pdf`, and ends that exclude.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

import os

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = need(os.environ.get("OLD_PROGRAM"), "name release 0.6 in OLD_PROGRAM")
    site.group(["nas", "laptop"])
    site.write("show", {"cut": "cut", "notes": "notes", "bid.pdf": "bid"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "laptop")
    site.ok("nas", "unshare", "show")
    site.shared("nas", "show")
    site.upgrade()
    site.leader()

    site.fetch("laptop", "copy")
    (site.root / "copy/bid.pdf").unlink()
    site.shared("laptop", "copy")
    need("bid.pdf" not in site.seen("nas"), "the bid was not withdrawn")
    site.shared("nas", "show", "--exclude", "*.pdf")
    shared = site.share("nas", "show", "--unexclude", "*.pdf")
    files = sorted(site.seen("nas"))
    return "bid.pdf" not in files, f"`share --unexclude`: {said(shared)}; the share has {files}"


main(trial)
