"""After a restore, a mount of a dead capability serves its cache, and passes `unmount --check`.

A following mount has read two files. The group is restored, and the reader gets the new `group.json`.
The owner replaces one file and withdraws the other. With the peer and the new grantors in reach, the
mount still serves both. `--control` revokes the capability in place of the restore.
"""

import contextlib

from harness import Site, main, need, own_mounts, said, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def readable() -> dict[str, str]:
        files = {}
        for name in "cut", "bid":
            with contextlib.suppress(OSError):
                files[name] = (site.root / "live" / name).read_text()
        return files

    site.group(["nas"])
    site.write("show", {"cut": "first", "bid": "private", "a": "plate a", "b": "plate b"})
    site.shared("nas", "show")
    site.ok("admin", "grantor", "backup", site.root / "backup")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000, "--follow")
    site.ok("reader", "mount", cap, site.root / "live")
    try:
        need(len(readable()) == 2, "the mount does not work")
        if control:
            site.ok("nas", "revoke", cap)
        else:
            site.lose_and_restore()
        (site.write("show", {"cut": "second"}) / "bid").unlink()
        site.shared("nas", "show")
        within(12, lambda: not readable(), pause=0.5)
        seen = readable()
    finally:
        checked = site.run("reader", "unmount", "--check", site.root / "live")
    return not seen, f"the mount reads {seen}, and `unmount --check` gave {said(checked)}"


own_mounts()
main(trial)
