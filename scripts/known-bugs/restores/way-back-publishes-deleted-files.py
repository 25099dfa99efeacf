#!/usr/bin/env python3
"""Going back to release 0.7 by the changelog publishes every file that a delivery has replaced or deleted.

After the upgrade, an artist withdraws a confidential file with `submit --delete`. Release 0.8 keeps it in the
receiver's folder as `.countdown-replaced-NAME-...`. The operator goes back to 0.7 by the changelog's steps, which
delete only `.countdown`. Release 0.7 does not know those names. Its first `share` publishes them with exit 0,
and any reader of the folder gets the withdrawn file. It passes if the changelog's way back names these files.

It needs release 0.7 in OLD_PROGRAM. In the control the owner deletes the file in its own folder.
"""

import re
import shutil

from harness import CHECKOUT, need, old_program, system
from harness.by_hand import Site, main
from harness.site_steps import let_ann_edit

SECRET = "the confidential budget"


def changelog_has_the_step() -> bool:
    text = (CHECKOUT / "CHANGELOG.md").read_text()
    return any(
        re.search(r"\.countdown(-|\*)", it) for it in re.findall(r"^To go back.*", text, re.M)
    )


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.program = old_program("0.7")
    site.group(["nas", "mirror"], others=("reader", "ann"))
    folder = site.write(
        "show", {"comp/a": "a take " * 20, "comp/b": "another", "comp/budget": SECRET}
    )
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")

    peers, saved = site.stop_all(), site.root / "saved"
    saved.mkdir()
    system(
        "cp",
        "-a",
        site.home("g1") / "grantor",
        *map(site.home, peers),
        folder / ".countdown",
        saved,
    )
    site.program = site.new
    for name in "g1", "g2", "g3", *peers:
        site.start(name)
    work = let_ann_edit(site)
    if control:
        (folder / "comp/budget").unlink()
        site.shared("nas", "show", "--wait")
    else:
        (work / "comp/budget").unlink()
        site.ok("ann", "submit", work, "--delete", "--wait")
    need(SECRET not in site.seen("nas").values(), "the file was not withdrawn")

    site.stop_all()
    site.program = old_program("0.7")
    for name in peers:
        site.home(name).rename(site.root / f"{name} of 0.8")
        system("cp", "-a", saved / name, site.root)
    shutil.rmtree(folder / ".countdown")
    system("cp", "-a", saved / ".countdown", folder)
    if changelog_has_the_step():
        for hidden in list(folder.rglob(".countdown-*")):
            hidden.unlink()
    site.restore(saved / "grantor", [*peers, "reader", "ann"], "--trust-all")
    for name in peers:
        site.start(name)
    site.shared("nas", "show", "--wait")
    leaks = [name for name, text in site.seen("nas").items() if text == SECRET]
    return not leaks, f"a reader gets the withdrawn file as {leaks}"


main(trial)
