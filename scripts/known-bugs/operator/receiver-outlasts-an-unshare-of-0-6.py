"""A receiver outlasts an `unshare` by release 0.6, and takes the next share's deliveries into the old folder.

The name is shared again after the upgrade, from another folder, and nobody runs `receive`.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

import os

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = need(os.environ.get("OLD_PROGRAM"), "name release 0.6 in OLD_PROGRAM")
    site.group(["nas"])
    site.write("last-show", {"cut": "cut"})
    site.shared("nas", "last-show")
    site.ok("nas", "receive", "show")
    site.ok("nas", "unshare", "show")
    site.upgrade()
    site.leader()

    site.write("next-show", {"plate": "plate"})
    site.shared("nas", "next-show")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--writes", 10)
    put = site.run("reader", "put", cap, site.write("output", {"frame": "frame"}))
    is_astray = (site.root / "last-show/frame").exists()
    return not is_astray, f"`put`: {said(put)}; the old folder has the frame: {is_astray}"


main(trial)
