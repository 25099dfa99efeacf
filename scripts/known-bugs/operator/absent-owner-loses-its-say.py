"""After a restore, a file gets out although an owner that is off had excluded it.

`ben` does that after the backup, and stays off. There are two cases: the share itself was made after the backup;
and a writer delivers a name that `ben` had excluded, once `ben` is no owner. `--control` makes the backup last.
"""

from harness import system
from harness.by_hand import Site, main

CASES = "later", "delivered"
BLIND = "--allow-revert", "--delete-unseen", "--allow-unmirrored", "--allow-exposure"


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def begin(name: str) -> None:
        site.write(name, {"a": "plate a", "b": "plate b", "c": "plate c"})
        site.shared("nas", name, name=name)
        site.ok("nas", "owners", name, "--add", "ben")
        system("cp", "-a", site.root / name, site.root / f"{name}-copy")

    def change(name: str, *options: str) -> None:
        site.shared("ben", f"{name}-copy", "--allow-unmirrored", *options, name=name)

    site.group(["nas", "ben"])
    begin("delivered")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    begin("later")
    site.stop("nas")
    for name in CASES:
        change(name, "--exclude", "bid")
    if control:
        site.ok("admin", "grantor", "backup", site.root / "backup")
    site.stop("ben")
    site.lose_and_restore(others=("nas", "reader"))
    site.start("nas")

    for name in CASES if control else ():
        site.shared("nas", name, *BLIND, "--without", "ben", name=name)
    site.write("later", {"bid": "private"})
    site.share("nas", "later", name="later")
    site.ok("nas", "owners", "delivered", "--remove", "ben")
    site.shared("nas", "delivered", name="delivered")
    site.ok("nas", "receive", "delivered")
    cap = site.ok("nas", "grant", "delivered", "--to", "reader", "--writes", 9)
    site.run("reader", "put", cap, site.write("output", {"bid": "private"}))
    exposed = [it for it in CASES if "bid" in site.seen("nas", name=it)]
    return not exposed, f"a reader gets the bid in {exposed}"


main(trial)
