#!/usr/bin/env python3
"""`client/latest` is a link to `renders/v003`, and a vendor is granted `client` and that target, as the manual advises.
The owner runs `revoke --share show --path client`. It exits with 0, names no grant that it has spared, and the vendor reads
on all that `client` shows. The manual states this limit. The control names the link itself, which ends the grant."""

from harness import CONTROL, Studio, fill, main, said


def test(s: Studio) -> tuple[bool, str]:
    folder = fill(s.top / "show", {"renders/v003/cut.mov": b"the cut", "client/readme": b"hello"})
    (folder / "client/latest").symlink_to("../renders/v003")
    s.show({})
    s.grant("peer-1", "--path", "client", "--follow")
    cap = s.grant("peer-1", "--path", "renders/v003", "--follow")
    done = s.run(
        "peer-1",
        "revoke",
        "--share",
        "show",
        "--path",
        "client/latest" if CONTROL else "client",
        "--wait",
    )
    got = s.cat(cap, "renders/v003/cut.mov").stdout
    was_told = done.returncode or cap[:8].encode() in done.stdout + done.stderr
    return bool(not got or was_told), f"the vendor reads {got!r}; `revoke`: {said(done)}"


main(test)
