#!/usr/bin/env python3
"""A vendor is granted the link `latest` and its target. Release 0.7 deletes the link. After the upgrade, while the publisher is off,
`revoke --share show --path latest` exits with 0, and the vendor reads the target on from a mirror. The manual promises exit 6 if no
peer can look the link up. It needs release 0.7 in OLD_PROGRAM. In the control this release deletes the link."""

from harness import old_program, said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = old_program("0.7")
    site.group(["nas", "vault"])
    link = site.write("show", {"v3/cut": "the cut", "readme": "hello"}) / "latest"
    link.symlink_to("v3")
    site.shared("nas", "show")
    terms = "show", "--to", "reader", "--reads", 100, "--follow", "--path"
    _, cap = (site.ok("nas", "grant", *terms, it) for it in ("latest", "v3"))
    link.unlink()
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.upgrade()
    site.stop("nas")
    done = site.run("admin", "revoke", "--share", "show", "--path", "latest")
    read = site.run("reader", "cat", cap, "v3/cut")
    return bool(
        done.returncode or read.returncode
    ), f"`revoke`: {said(done)}; the vendor: {said(read)}"


main(trial)
