"""After a real restore, `unshare` says that it freed a mirror's copy, and the whole copy stays.

The mirror's `HOME/mirrors` is a link, and its home was put back from a backup.
`--control` leaves the home as it is.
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
    if not control:
        site.home("vault").rename(site.home("lost"))
        system("cp", "-a", site.home("lost"), site.home("vault"))
        shutil.rmtree(site.home("lost"))
    site.restore(site.root / "backup", peers, "--trust-all")
    for name in peers:
        site.start(name)
    site.shared("nas", "show")

    unshared = site.run("nas", "unshare", "show")
    is_gone = within(3, lambda: not (site.root / "disk/show/newest/cut").exists())
    is_right = is_gone or "on 1 mirror" not in unshared.stdout
    return is_right, f"`unshare`: {said(unshared)} {unshared.stdout!r}; the copy is gone: {is_gone}"


main(trial)
