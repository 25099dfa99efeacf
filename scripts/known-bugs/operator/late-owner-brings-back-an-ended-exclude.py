"""After a restore, an owner's first `share` brings back an exclude that has ended since.

`nas` ends `*.mov` in the restored group, and publishes a movie. The first `share` of `ben` takes the
movie out of the share. `--control` has `ben` share once before the exclude ends.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    site.write("show", {"a": "plate a", "b": "plate b", "c": "plate c"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.fetch("ben", "copy")
    site.shared("ben", "copy", "--exclude", "*.mov")
    site.shared("nas", "show")

    site.lose_and_restore()
    site.shared("nas", "show", "--allow-exposure")
    if control:
        site.shared("ben", "copy")
    site.write("show", {"cut.mov": "cut"})
    site.shared("nas", "show", "--unexclude", "*.mov")
    shared = site.share("ben", "copy")
    seen = site.seen("ben")
    return "cut.mov" in seen, f"a reader gets {seen}, after {said(shared)}"


main(trial)
