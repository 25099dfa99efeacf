"""A rehearsal in the home that a move left behind deletes the only copy of a granted version.

The mirror's `HOME/mirrors` is a link. Its home is copied to a new place, and serves from there.
`--control` rehearses in a fresh copy of the new home.
"""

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
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--wait")

    site.stop("admin")
    system("cp", "-a", site.home("admin"), site.home("moved"))
    site.serve("moved")
    site.ok("nas", "mirror", "verify", "show")
    site.ok("moved", "grantor", "backup", site.root / "backup")
    grantors = [site.grantor(name, founder="moved") for name in ("r1", "r2", "r3")]

    spare = "rehearsal" if control else "admin"
    if control:
        system("cp", "-a", site.home("moved"), site.home(spare))
    system("cp", "-a", site.root / "show", site.root / "copy")
    options = "--trust", "admin", "--leave-group"
    site.ok(spare, "grantor", "restore", site.root / "backup", *grantors, *options)
    site.share(spare, "copy")
    pruned = site.run(spare, "prune", "show", "--keep", 1)
    seen = site.read_all(cap)
    return seen["cut"] == "first", f"the real grant reads {seen}; the `prune` gave {said(pruned)}"


main(trial)
