"""A mirror's last copy cannot be granted if release 0.6 pruned while that mirror was off.

The publisher is lost after the upgrade, and is removed. The mirror has kept version 1.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

from harness import need, old_program, until, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = old_program("0.6")
    site.group(["nas", "mirror"])
    site.write("show", {"cut": "first"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.stop("mirror")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--allow-unmirrored")
    need(site.run("nas", "prune", "show", "--keep", 1).returncode == 6, "the prune did not wait")
    site.upgrade()
    site.leader()

    site.kill("nas")
    site.start("mirror")
    site.ok("admin", "remove", "nas", "--destroyed", "--transfer-to", "admin")
    words = "grant", "show", "--version", 1, "--to", "reader", "--reads", 10
    until(10, lambda: site.run("admin", *words).returncode == 0, 1)
    need(any(site.home("mirror").glob("mirrors/show/*/??/*")), "the mirror has no copy")
    granted = site.run("admin", *words)
    return granted.returncode == 0, f"`grant --version 1`: {why(granted)}"


main(trial)
