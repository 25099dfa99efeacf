"""After a restore, a folder's old version numbers let it bring back a withdrawn file.

`nas` publishes several versions after the backup. `ben` shares first in the restored group, and then
withdraws `bid`. The `share` of `nas` is refused for that file, so `nas` excludes it. Its `--unexclude`
exits 0, and publishes the bid. `--control` makes the backup after those versions.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    site.write("show", {"bid": "draft", "a": "plate a", "b": "plate b", "c": "plate c"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    for number in range(4):
        site.write("show", {"bid": f"private {number}"})
        site.shared("nas", "show")
    if control:
        site.ok("admin", "grantor", "backup", site.root / "backup")
    site.fetch("ben", "copy")
    site.shared("ben", "copy", "--wait")

    site.lose_and_restore()
    site.shared("ben", "copy")
    (site.root / "copy/bid").unlink()
    site.shared("ben", "copy", "--wait")
    site.shared("nas", "show", "--exclude", "bid")
    shared = site.share("nas", "show", "--unexclude", "bid")
    seen = site.seen("ben")
    return "bid" not in seen, f"a reader gets {seen}, after {said(shared)}"


main(trial)
