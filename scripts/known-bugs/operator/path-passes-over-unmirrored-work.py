"""After a restore, `share --path` passes over another owner's later work if no serving peer has it.

`nas` publishes after the backup, and `laptop` later still, while `nas` is off. Only `nas` serves after the
restore. `--control` has the mirror of that work serve too.
"""

from harness import Site, main, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "laptop", "vault"])
    site.write("show", {"cut": "first", "plate": "plate"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "laptop")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--wait")
    site.stop("nas")
    site.write("job", {"frame": "later work"})
    site.shared("laptop", "job", "--path", "frame", "--wait")

    site.stop("laptop", "vault")
    site.lose_and_restore(others=("reader", "nas", "vault"))
    for peer in ("nas", "vault") if control else ("nas",):
        site.start(peer)
    site.write("show", {"cut": "third"})
    shared = site.share("nas", "show", "--path", "cut", "--allow-unmirrored")
    is_right = shared.returncode != 0 or "frame" in site.seen("nas")
    return is_right, f"`share --path` gave {said(shared)}"


main(trial)
