"""`get --delete --replace` leaves a withdrawn file in the folder that first published it, in silence.

`ben` withdraws a bid. The `share` of `nas` says that its folder is behind, and the manual says to fetch.
That `get` exits 0, names nothing and leaves the bid. `--control` has `ben` publish the bid first, so
that `get` wrote it in the folder of `nas`.
"""

from harness import Site, main, need, said


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "ben"])
    bid = {"bid.pdf": "private"}
    show = site.write("show", {"a": "plate a", "b": "plate b"} | ({} if control else bid))
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "ben")
    site.fetch("ben", "copy")
    if control:
        site.write("copy", bid)
        site.shared("ben", "copy", "--wait")
        site.fetch("nas", "show", "--delete", "--replace")
    (site.root / "copy/bid.pdf").unlink()
    site.shared("ben", "copy", "--wait")
    need("behind" in site.share("nas", "show").stderr, "the folder is not called behind")

    cap = site.ok("nas", "grant", "show", "--to", "nas", "--reads", 1000)
    got = site.run("nas", "get", cap, show, "--delete", "--replace")
    stays = (show / "bid.pdf").exists()
    is_named = "bid.pdf" in got.stdout + got.stderr
    return is_named or not stays, f"the bid {'stays' if stays else 'is gone'}, after {said(got)}"


main(trial)
