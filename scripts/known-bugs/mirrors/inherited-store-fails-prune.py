#!/usr/bin/env python3
"""A mirror that took over a store as advised must not fail `prune`.

A mirror's home is lost, and its store goes to a new device. `mirror list` advises deleting the old
device's mark, after which the copy is complete. `prune --keep 5`, with nothing to delete, then
exits 6. It says to start the publisher, which is running, or to use `--last-copy`.

In the control the new device starts with no store.
"""

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "old")
    for take in ("first", "second"):
        s.write("show", {"cut": take})
        s.share("nas", "show")
        s.ok("nas", "mirror", "add", "show", "--to", "old")
    s.stop("old")
    s.ok("admin", "remove", "old")
    s.join("new")
    if not control:
        (s.root / "old/mirrors").rename(s.root / "new/mirrors")
        for mark in (s.root / "new/mirrors/show/.countdown-store").glob("of-*"):
            (mark.rmdir if mark.is_dir() else mark.unlink)()
    s.serve("new")
    s.ok("new", "mirror", "allow", "nas")
    s.ok("nas", "mirror", "add", "show", "--to", "new")
    pruned = s.run("nas", "prune", "show", "--keep", 5)
    return pruned.returncode == 0, said(pruned)


main(trial)
