"""After a restore, `get --delete --adopt` leaves a withdrawn file in a copy whose record is lost,
if release 0.6 fetched it.

`--control` leaves out the restore.
"""

from harness import Site, main, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def grant() -> str:
        return site.ok("nas", "grant", "show", "--to", "reader", "--reads", 999)

    site.group(["nas"])
    show = site.write("show", {"a": "plate a", "b": "plate b", "bid": "private"})
    site.shared("nas", "show")
    site.ok("reader", "get", grant(), site.root / "copy", "--delete")
    system("rm", "-r", site.home("reader") / "cache/copies")
    # That release does not note which share its cached listings are of.
    system("rm", "-rf", site.home("reader") / "cache/labels")
    if not control:
        site.ok("admin", "grantor", "backup", site.root / "backup")
        site.lose_and_restore()
    (show / "bid").unlink()
    site.shared("nas", "show")
    got = site.run("reader", "get", grant(), site.root / "copy", "--delete", "--adopt")
    stays = (site.root / "copy/bid").exists()
    return not stays, f"the bid {'stays' if stays else 'is gone'}, after {said(got)}"


main(trial)
