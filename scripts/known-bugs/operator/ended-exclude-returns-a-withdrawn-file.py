"""In a share that was once unshared, ending an exclude brings back a withdrawn file.

`nas` unshares, and shares its unchanged folder again. `ben` withdraws `bid.pdf`. `nas` excludes
`*.pdf` for a while. Its `--unexclude` exits 0, and publishes the bid again. `--control` leaves out
the `unshare`, and the `--unexclude` is then refused.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    site.write("show", {"bid.pdf": "private", "a": "plate a", "b": "plate b", "c": "plate c"})
    site.shared("nas", "show")
    if not control:
        site.ok("nas", "unshare", "show")
        site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.fetch("ben", "copy")
    (site.root / "copy/bid.pdf").unlink()
    site.shared("ben", "copy", "--wait")

    site.shared("nas", "show", "--exclude", "*.pdf")
    shared = site.share("nas", "show", "--unexclude", "*.pdf")
    seen = site.seen("nas")
    return "bid.pdf" not in seen, f"a reader gets {seen}, after {said(shared)}"


main(trial)
