"""`share --wait` counts the publisher's own files as the mirror's copy.

Two users publish one folder. `ann` has become a mirror, and adopts that folder as docs/mirrors.md
advises. The `share --path --wait` of `ben` exits 0, he deletes his frames, and no copy is left.
`--control` leaves out the adoption.
"""

import shutil

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["ann", "ben"])
    show = site.write("show", {"a": "plate a", "b": "plate b"})
    site.shared("ann", "show")
    site.ok("ann", "owners", "show", "--add", "ben")
    site.write("show", {"c": "plate c"})
    site.shared("ben", "show")
    if not control:
        site.ok("ann", "mirror", "adopt", "show", show)

    site.write("show", {"renders/frame": "rendered"})
    shared = site.share("ben", "show", "--path", "renders", "--wait")
    if shared.returncode:
        return True, f"the wait gave {said(shared)}"
    shutil.rmtree(show / "renders")
    frame = site.seen("ben")["renders/frame"]
    return frame == "rendered", f"`--wait` exited 0, and a read of the frame gives {frame!r}"


main(trial)
