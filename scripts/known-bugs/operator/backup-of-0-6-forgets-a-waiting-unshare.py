"""A mirror is off during an `unshare` and a backup by release 0.6 or earlier.

After the restore, a repeated `unshare` succeeds and leaves the mirror's copy. It needs such a release in
OLD_PROGRAM. `--control` plays it all with the new program.
"""

from harness import Site, main, need, said, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.use_old()
    site.group(["nas", "vault"])
    site.write("show", {"plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.stop("vault")
    need(site.run("nas", "unshare", "show").returncode == 6, "`unshare` did not miss the mirror")
    site.ok("admin", "grantor", "backup", site.root / "backup")

    site.program = site.new
    site.lose_and_restore(others=("vault",))
    site.start("vault")
    unshared = site.run("nas", "unshare", "show")
    is_gone = within(3, lambda: not (site.home("vault") / "mirrors/show/newest").exists())
    return is_gone or unshared.returncode != 0, f"`unshare` gave {said(unshared)}; gone: {is_gone}"


main(trial)
