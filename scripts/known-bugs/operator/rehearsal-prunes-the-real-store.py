"""A `prune` in a rehearsal deletes the real group's only copy of a granted version.

The administrator's device is the mirror, and its `HOME/mirrors` is a link to another disk. A restore is
rehearsed in a copy of that home, with a copy of the folder, and with no second `serve`. Its `prune`
deletes through the link. `--control` keeps the store inside the home.
"""

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    if not control:
        (site.root / "disk").mkdir()
        (site.home("admin") / "mirrors").symlink_to(site.root / "disk")
    site.serve("admin")
    site.ok("admin", "mirror", "allow", "nas")
    site.write("show", {"cut": "first", "plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "admin")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000)
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--wait")
    site.ok("admin", "grantor", "backup", site.root / "backup")

    system("cp", "-a", site.home("admin"), site.home("rehearsal"))
    system("cp", "-a", site.root / "show", site.root / "copy")
    grantors = [site.grantor(name) for name in ("r1", "r2", "r3")]
    options = "--trust", "admin", "--leave-group"
    site.ok("rehearsal", "grantor", "restore", site.root / "backup", *grantors, *options)
    site.share("rehearsal", "copy")
    pruned = site.run("rehearsal", "prune", "show", "--keep", 1)
    seen = site.read_all(cap)
    return seen["cut"] == "first", f"the real grant reads {seen}; the `prune` gave {said(pruned)}"


main(trial)
