"""The only mirror of a pinned version is dismissed while `revoke --path` of a link exits with 0.

Once the mirror is appointed again, the grant of the link's target in that version reads on.
`--control` appoints it again before the revocation.
"""

from harness import CONTROL, Studio, Verdict, main, need, why

MIRROR = "show", "--to", "peer-2"


def test(s: Studio) -> Verdict:
    first = s.folder("show", {"takes/t1/a": b"one", "takes/t2/a": b"two", "notes": b"text"})
    (first / "approved").mkdir(exist_ok=True)
    (first / "approved/hero").symlink_to("../takes/t1")
    s.ok("peer-1", "share", first, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "admin")
    s.ok("admin", "owners", "show", "--add", "peer-3")
    s.ok("admin", "mirror", "add", *MIRROR)
    cap = s.ok("admin", "grant", "show", "--to", "agent-1", "--path", "takes/t1", "--reads", 1000)

    second, own = s.top / "second", s.ok("peer-3", "grant", "show", "--to=peer-3", "--reads=1000")
    s.ok("peer-3", "get", own, second)
    s.ok("peer-3", "revoke", own)
    (second / "approved/hero").unlink()
    (second / "approved/hero").symlink_to("../takes/t2")
    s.ok("peer-3", "share", second, "--name", "show", "--wait")
    s.ok("admin", "remove", "peer-1", "--transfer-to", "admin")
    s.ok("agent-1", "cat", cap, "takes/t1/a")

    s.ok("admin", "mirror", "remove", *MIRROR)
    if CONTROL:
        s.ok("admin", "mirror", "add", *MIRROR)
    revoke = s.run("admin", "revoke", "--share", "show", "--path=approved/hero", "--wait")
    need(revoke.returncode in (0, 6), why(revoke))
    s.ok("admin", "mirror", "add", *MIRROR)
    read = s.run("agent-1", "cat", cap, "takes/t1/a")
    need(read.returncode in (0, 4), why(read))
    is_right = read.returncode == 4 or revoke.returncode == 6
    return is_right, f"revoke: {why(revoke)}; a read of the link's old target: {why(read)}"


main(test, peers=3, agents=1)
