"""A rehearsal leaves a store on the real mirror's disk, and the real group is refused that place.

The mirror's `HOME/mirrors` is a link. A share is first mirrored in the rehearsal, whose homes are
then deleted. `--control` appoints no mirror in the rehearsal.
"""

import shutil

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    (site.root / "disk").mkdir()
    (site.home("admin") / "mirrors").symlink_to(site.root / "disk")
    site.serve("admin")
    site.ok("admin", "mirror", "allow", "nas")
    site.write("show", {"cut": "cut"})
    site.shared("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.stop("admin", "nas")

    grantors = [site.grantor(name) for name in ("r1", "r2", "r3")]
    for name in "admin", "nas":
        system("cp", "-a", site.home(name), site.home(f"{name}-2"))
    options = "--trust-all", "--leave-group"
    site.ok("admin-2", "grantor", "restore", site.root / "backup", *grantors, *options)
    shutil.copy(site.home("admin-2") / "group.json", site.home("nas-2"))
    site.serve("nas-2")
    site.serve("admin-2")
    site.shared("nas-2", "show")
    if not control:
        site.run("nas-2", "mirror", "add", "show", "--to", "admin")
    site.stop("nas-2", "admin-2")
    for name in "admin", "nas":
        shutil.rmtree(site.home(f"{name}-2"))
        site.start(name)

    added = site.run("nas", "mirror", "add", "show", "--to", "admin")
    return added.returncode == 0, f"the real `mirror add`: {said(added)}"


main(trial)
