"""One partial mirror lacks the newest version, and `revoke --path` follows a link as it was before.

The publisher is gone. Another mirror has the link and both of its targets. The revocation of a path
behind the link exits with 0. It leaves the grant of the present target, and ends that of the former.
`--control` lets the first mirror keep up.
"""

from harness import CONTROL, Studio, Verdict, main, need, until, why


def test(s: Studio) -> Verdict:
    folder = s.folder("show", {"cut/t1/a": b"one", "cut/t2/a": b"two", "notes": b"first"})
    (folder / "cut/hero").symlink_to("t1")
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "admin")
    s.ok("admin", "mirror", "add", "show", "--to", "peer-2", "--path=cut")
    s.ok("admin", "mirror", "add", "show", "--to", "peer-3", "--path=notes")

    if not CONTROL:
        s.stop("peer-3")
    (folder / "cut/hero").unlink()
    (folder / "cut/hero").symlink_to("t2")
    (folder / "notes").write_bytes(b"second")
    s.ok("peer-1", "share", folder, "--name", "show", *["--wait"][:CONTROL])
    s.ok("admin", "mirror", "add", "show", "--to", "peer-2", "--path=cut")
    s.ok("admin", "remove", "peer-1", "--transfer-to", "admin")
    if not CONTROL:
        s.start("peer-3")

    caps = {
        path: s.ok("admin", "grant", "show", "--to=agent-1", "--path", path, "--reads=100")
        for path in ("cut/t1/a", "cut/t2/a")
    }

    def reads() -> list[int]:
        return [s.run("agent-1", "cat", cap, path).returncode for path, cap in caps.items()]

    need(until(20, lambda: reads() == [0, 0]), "the grants do not work")
    revoke = s.run("admin", "revoke", "--share", "show", "--path=cut/hero/a", "--wait")
    former, present = reads()
    is_right = former == 0 and (present == 4 or revoke.returncode == 6)
    return is_right, f"revoke: {why(revoke)}; the former target: {former}; the present: {present}"


main(test, peers=3, agents=1)
