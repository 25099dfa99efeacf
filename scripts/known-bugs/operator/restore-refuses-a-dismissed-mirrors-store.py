"""After a real restore, a mirror that was dismissed before it is refused its own linked store.

Its home was moved, and has served in the old group since. If RELEASE_0_6 names that program, the home
is upgraded and not moved. `--control` dismisses the mirror only after the home has served.
"""

import os
import shutil

from harness import Site, main, said, system

MIRROR = "show", "--to", "vault"


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.program = os.environ.get("RELEASE_0_6", site.new)
    site.group(["nas"], others=("reader", "vault"))
    (site.root / "disk").mkdir()
    (site.home("vault") / "mirrors").symlink_to(site.root / "disk")
    site.serve("vault")
    site.ok("vault", "mirror", "allow", "nas")
    site.write("show", {"cut": "cut"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", *MIRROR)
    if not control:
        site.ok("nas", "mirror", "remove", *MIRROR)

    if "RELEASE_0_6" in os.environ:
        site.upgrade()
        site.leader()
    else:
        site.stop("vault")
        site.home("vault").rename(site.home("old"))
        system("cp", "-a", site.home("old"), site.home("vault"))
        shutil.rmtree(site.home("old"))
        site.start("vault")
    site.write("other", {"plate": "plate"})
    site.shared("nas", "other", name="other")
    site.ok("nas", "mirror", "add", "other", "--to", "vault")
    if control:
        site.ok("nas", "mirror", "verify", "show")
        site.ok("nas", "mirror", "remove", *MIRROR)

    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.lose_and_restore()
    site.shared("nas", "show")
    added = site.run("nas", "mirror", "add", *MIRROR)
    return added.returncode == 0, f"`mirror add`: {said(added)}"


main(trial)
