#!/usr/bin/env python3
"""A disk has neither hard links nor a rename that refuses a taken name, as exFAT through FUSE. The
owner saves a file just before a delivery is renamed there. `strace` stands in for that disk, and
holds the instant. The control's disk has hard links."""

from harness import CONTROL, Studio, main, need, places_of, until


def test(s: Studio) -> tuple[bool, str]:
    folder, cap = s.receiving(), s.writer()
    s.confirmed(cap, "out/first", b"first")
    link = "linkat:delay_enter=5s" + ":error=EPERM" * (not CONTROL)
    s.inject("peer-1", "renameat2:error=EINVAL", "-e", f"inject={link}", "-P", folder / "out")
    put = s.spawn(s.line("agent-2", "put", cap, s.local(b"take"), "--path", "out/f"), "put")
    need(until(20, lambda: "linkat(" in s.log("strace-peer-1")), "the delivery made no link")
    (folder / "out/f").write_bytes(b"the owner's")
    code, places = put.wait(60), places_of(b"the owner's", folder)
    return bool(places), f"`put` exits {code}, and the folder has the save {len(places)} times"


main(test)
