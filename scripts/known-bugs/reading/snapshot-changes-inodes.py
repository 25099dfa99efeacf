"""An unchanged file gets a new inode on a mount, when its owner links it into a snapshot.

With --control the snapshot is a copy.
"""

import os

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("show", {"plate": "plate"})
    studio.ok("peer-1", "countdown share show --name show")
    studio.ok("agent-1", f"countdown mount {studio.follow()} m")
    try:
        before = os.stat("m/plate").st_ino
        snapshot = f"cp -a{'' if CONTROL else 'l'} show nightly"
        studio.ok("peer-1", f"{snapshot}; : > show/new; countdown share show --name show")
        need(within(20, lambda: os.path.exists("m/new")), "the version did not arrive")
        has_changed = within(10, lambda: os.stat("m/plate").st_ino != before)
    finally:
        studio.sh("agent-1", "umount -l m")
    return not has_changed, f"its inode {'changed' if has_changed else 'stayed'}"


run(check)
