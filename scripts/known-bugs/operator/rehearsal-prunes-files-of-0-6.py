"""A `prune` in a rehearsal deletes the originals that deliveries replaced under release 0.6.

A writer overwrites a plate, whose only copy is then in `.countdown/.received`. A restore is rehearsed
in copies of the homes, with the real folder, up to the `receive` of step 7. The rehearsal then prunes.
`--control` leaves out that `prune`.
"""

import shutil

from harness import Site, main, need, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def originals() -> list[str]:
        return [it.read_text() for it in show.glob(".countdown/.received/*/replaced/*")]

    site.group(["nas"])
    show = site.write("show", {"plate": "original", "cut": "cut"})
    site.shared("nas", "show")
    site.ok("nas", "receive", "show")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--writes", 100, "--overwrite")
    site.ok("reader", "put", cap, site.write("output", {"plate": "a slip"}), "--replace")
    need(originals() == ["original"], "the replaced plate was not kept")
    # Release 0.6 gave it a name of this form.
    [kept] = show.glob(".countdown/.received/*/replaced/*")
    kept.rename(kept.with_name("1790000000-0123456789abcdef-plate"))
    site.ok("admin", "grantor", "backup", site.root / "backup")

    for device in "admin", "nas":
        system("cp", "-a", site.home(device), site.home(f"{device}-copy"))
    grantors = [site.grantor(name) for name in ("r1", "r2", "r3")]
    options = "--trust-all", "--leave-group"
    site.ok("admin-copy", "grantor", "restore", site.root / "backup", *grantors, *options)
    shutil.copy(site.home("admin-copy") / "group.json", site.home("nas-copy"))
    site.shared("nas-copy", "show")
    site.run("nas-copy", "receive", "show")
    if not control:
        site.run("nas-copy", "prune", "show", "--keep", 1)
    return "original" in originals(), f"the real receiver's replaced files are {originals()}"


main(trial)
