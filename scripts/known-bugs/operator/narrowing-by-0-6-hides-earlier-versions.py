"""A mirror that release 0.6 narrowed does not get its earlier versions back with its paths.

It is narrowed to one shot before the upgrade, and gets the whole share again afterwards. Nobody prunes.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

from harness import old_program, until, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = old_program("0.6")
    site.group(["nas", "mirror"])
    site.write("show", {"sh010/plate": "plate", "sh020/plate": "first"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.write("show", {"sh020/plate": "second"})
    site.shared("nas", "show", "--wait")
    site.ok("nas", "mirror", "add", "show", "--to", "mirror", "--path", "sh010")
    site.upgrade()
    site.leader()

    site.ok("nas", "mirror", "add", "show", "--to", "mirror")
    site.ok("nas", "mirror", "verify", "show")
    words = "grant", "show", "--version", 1, "--to", "reader", "--reads", 10
    until(5, lambda: site.run("nas", *words).returncode == 0, 1)
    granted = site.run("nas", *words)
    return granted.returncode == 0, f"`grant --version 1`: {why(granted)}"


main(trial)
