"""A folder that release 0.6 last shared is moved after the upgrade, and cannot undo its own deletion.

Its only owner deleted a file under release 0.6, renames the folder, and puts the file back.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

from harness import old_program, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = old_program("0.6")
    site.group(["nas"])
    show = site.write("show", {"cut": "cut", "notes": "notes", "plate": "plate"})
    site.shared("nas", "show")
    (show / "plate").unlink()
    site.shared("nas", "show")
    site.upgrade()
    site.leader()

    show.rename(site.root / "moved")
    site.write("moved", {"plate": "plate"})
    shared = site.share("nas", "moved")
    return shared.returncode == 0, f"`share`: {why(shared)}"


main(trial)
