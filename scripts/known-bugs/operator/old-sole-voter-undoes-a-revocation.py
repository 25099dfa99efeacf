"""One grantor of three is put back from a copy, and serves a revoked capability.

The copy is from when it was the only member. The peer and the reader were off while the group grew
and the capability was revoked. `--control` takes the copy after the group has grown.
"""

import shutil

from harness import Site, main, need, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def save() -> None:
        site.stop("g1")
        system("cp", "-a", site.home("g1"), site.root / "copy")
        site.start("g1")
        site.leader()

    site.group(["nas"])
    site.write("show", {"cut": "cut"})
    site.shared("nas", "show")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000)
    for name in "g2", "g3":
        site.ok("admin", "grantor", "remove", site.endpoints[name].split("@")[0])
        site.stop(name)
        shutil.rmtree(site.home(name))
    site.ok("reader", "cat", cap, "cut")
    site.stop("nas")
    if not control:
        save()
    for name in "h2", "h3":
        site.ok("admin", "grantor", "add", site.grantor(name))
    if control:
        save()
    site.ok("admin", "revoke", cap, "--wait")

    site.stop("g1")
    shutil.rmtree(site.home("g1"))
    (site.root / "copy").rename(site.home("g1"))
    site.start("g1")
    site.start("nas")
    read = site.run("reader", "cat", cap, "cut")
    need(read.returncode in (0, 4, 6), said(read))
    return read.returncode != 0, f"a read after `revoke --wait`: {said(read)}"


main(trial)
