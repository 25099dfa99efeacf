"""A rehearsal's `prune` deletes the real store of a home that was moved.

The mirror's `HOME/mirrors` is a link. Its home is copied to a new place, and the old one is deleted once
the new one works. A rehearsal in a copy of the new home then deletes the only copy of a granted version.
`--control` deletes the old home before the new one serves.
"""

import shutil

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    (site.root / "disk").mkdir()
    (site.home("admin") / "mirrors").symlink_to(site.root / "disk")
    site.serve("admin")
    site.ok("admin", "mirror", "allow", "nas")
    site.write("show", {"cut": "first", "plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "admin")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000)

    site.stop("admin")
    system("cp", "-a", site.home("admin"), site.home("moved"))
    if control:
        shutil.rmtree(site.home("admin"))
    site.serve("moved")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--wait")
    site.ok("moved", "grantor", "backup", site.root / "backup")
    grantors = [site.grantor(name, founder="moved") for name in ("r1", "r2", "r3")]
    if not control:
        shutil.rmtree(site.home("admin"))

    system("cp", "-a", site.home("moved"), site.home("rehearsal"))
    system("cp", "-a", site.root / "show", site.root / "copy")
    options = "--trust", "admin", "--leave-group"
    site.ok("rehearsal", "grantor", "restore", site.root / "backup", *grantors, *options)
    site.share("rehearsal", "copy")
    pruned = site.run("rehearsal", "prune", "show", "--keep", 1)
    seen = site.read_all(cap)
    return seen["cut"] == "first", f"the real grant reads {seen}; the `prune` gave {said(pruned)}"


main(trial)
