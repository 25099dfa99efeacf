"""A folder that was shared again after an `unshare` undoes the next version.

`nas` unshares, and shares its unchanged folder again. `ben` publishes a fix and withdraws a bid. The
show is unshared once more, and `nas` shares its stale folder. That exits 0, undoes the fix and brings
back the bid. `--control` leaves out the first `unshare`, and the last `share` is then refused.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    site.write("show", {"cut": "flawed", "bid": "private", "a": "a", "b": "b", "c": "c"})
    site.shared("nas", "show")
    if not control:
        site.ok("nas", "unshare", "show")
        site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.fetch("ben", "copy")
    (site.write("copy", {"cut": "fixed"}) / "bid").unlink()
    site.shared("ben", "copy", "--wait")
    site.ok("ben", "unshare", "show")

    shared = site.share("nas", "show")
    if shared.returncode:
        return True, f"the stale folder's `share` gave {said(shared)}"
    seen = site.seen("nas")
    return seen[
        "cut"
    ] == "fixed" and "bid" not in seen, f"`share` exited 0, and a reader gets {seen}"


main(trial)
