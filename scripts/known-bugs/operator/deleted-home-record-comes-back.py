"""An operator deletes `.countdown-store/home` during a real restore, and the mirror writes it again.

The mirror's home was put back from a backup. The file is deleted as docs/backups.md says, before the
mirror is started. `--control` deletes it after the mirror has been refused.
"""

import shutil

from harness import Site, main, said, system, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"], others=("reader", "vault"))
    (site.root / "disk").mkdir()
    (site.home("vault") / "mirrors").symlink_to(site.root / "disk")
    site.serve("vault")
    site.ok("vault", "mirror", "allow", "nas")
    site.write("show", {"cut": "cut"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.ok("admin", "grantor", "backup", site.root / "backup")

    peers = site.stop_all()
    site.home("vault").rename(site.home("lost"))
    system("cp", "-a", site.home("lost"), site.home("vault"))
    shutil.rmtree(site.home("lost"))
    site.restore(site.root / "backup", peers, "--trust-all")
    record = site.root / "disk/show/.countdown-store/home"
    record.unlink(missing_ok=True)
    for name in peers:
        site.start(name)
    shared = site.share("nas", "show", "--wait")
    if control:
        record.unlink(missing_ok=True)
        within(20, lambda: site.share("nas", "show", "--wait").returncode == 0)
        shared = site.share("nas", "show", "--wait")
    return shared.returncode == 0, f"`share --wait`: {said(shared)}"


main(trial)
