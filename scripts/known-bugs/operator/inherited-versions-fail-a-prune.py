"""A mirror that has taken over a lost device's store cannot prune some of its versions and keep others.

`--control` keeps them all.
"""

from harness import system, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault", "heir"])
    for take in "first", "second", "third":
        site.write("show", {"cut": take, "plate": "plate"})
        site.shared("nas", "show")
        site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.stop("vault", "heir")
    site.ok("admin", "remove", "vault", "--destroyed")
    system("cp", "-aT", site.home("vault") / "mirrors", site.home("heir") / "mirrors")
    site.start("heir")
    site.ok("nas", "mirror", "add", "show", "--to", "heir")
    pruned = site.run("nas", "prune", "show", "--keep", 3 if control else 2)
    return pruned.returncode == 0, f"`prune` gave {why(pruned)}"


main(trial)
