#!/usr/bin/env python3
"""A receiver with no mirror dies between the commit of a `submit` and its renames. The artist repeats `submit`, which says
that it was published, and exits with 0. The server's home is lost, but its data disk is sound. A new server shares that
folder, with the options that the error gives. The submitted files are on that disk under hidden names, and the share drops
them with no word. Her next `get --delete` deletes her own copy. The control has a mirror."""

import shutil

from harness import CONTROL, Studio, main, need, places_of, said
from harness.studio_steps import add_mirror


def test(s: Studio) -> tuple[bool, str]:
    copy, _ = s.artists()
    folder = s.top / "show"
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    if CONTROL:
        add_mirror(s)
    (copy / "plates/1").write_bytes(b"an earlier edit")
    s.ok("agent-1", "submit", copy)
    (copy / "plates/new").write_bytes(b"her new file")
    s.inject("peer-1", "rename,renameat,renameat2:signal=KILL", "-P", folder / "plates")
    first = s.run("agent-1", "submit", copy)
    need(not (folder / "plates/new").exists(), "the kill came too late")
    repeat = s.run("agent-1", "submit", copy) if first.returncode else first
    shutil.rmtree(s.homes / "peer-1")
    s.ok("admin", "remove", "peer-1", "--destroyed")
    done = s.run("peer-2", "share", folder, "--name", "show")
    if b"--allow-revert --delete-unseen" in done.stderr:
        done = s.run(
            "peer-2", "share", folder, "--name", "show", "--allow-revert", "--delete-unseen"
        )
    got = s.cat(s.grant("peer-2"), "plates/new")
    s.run("agent-1", "get", s.grant("peer-2", "--follow"), copy, "--delete")
    left = [it.name[:18] for it in places_of(b"her new file", s.top)]
    saw = f"`submit`: {said(repeat)}; `share`: {said(done)}; a reader: exit {got.returncode}; after her next `get`, the file is only in {left}"
    return bool(repeat.returncode) or got.stdout == b"her new file", saw


main(test, peers=2)
