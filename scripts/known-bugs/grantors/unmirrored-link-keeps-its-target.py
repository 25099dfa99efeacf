"""Only a partial mirror has a pinned version: it has a link's target, but not the link.

`revoke --path` of the link exits with 0, and the grant of that target stays live.

`--control` mirrors the link too.
"""

from harness import CONTROL, Studio, Verdict, main, need, why

MIRRORED = ["takes", "approved"] if CONTROL else ["takes"]


def test(s: Studio) -> Verdict:
    first = s.folder("show", {"takes/t1/a": b"one", "takes/t2/a": b"two", "notes": b"text"})
    (first / "approved").mkdir(exist_ok=True)
    (first / "approved/hero").symlink_to("../takes/t1")
    s.ok("peer-1", "share", first, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "admin")
    s.ok("admin", "owners", "show", "--add", "peer-3")
    s.ok("admin", "mirror", "add", "show", "--to", "peer-2", *(f"--path={it}" for it in MIRRORED))
    cap = s.ok("admin", "grant", "show", "--to", "agent-1", "--path", "takes/t1", "--reads", 1000)

    second, own = s.top / "second", s.ok("peer-3", "grant", "show", "--to=peer-3", "--reads=1000")
    s.ok("peer-3", "get", own, second)
    s.ok("peer-3", "revoke", own)
    (second / "approved/hero").unlink()
    (second / "approved/hero").symlink_to("../takes/t2")
    s.ok("peer-3", "share", second, "--name", "show")
    s.ok("admin", "remove", "peer-1", "--transfer-to", "admin")
    s.ok("agent-1", "cat", cap, "takes/t1/a")

    revoke = s.run("admin", "revoke", "--share", "show", "--path=approved/hero", "--wait")
    need(revoke.returncode in (0, 6), why(revoke))
    read = s.run("agent-1", "cat", cap, "takes/t1/a")
    is_right = read.returncode == 4 or revoke.returncode == 6
    return is_right, f"revoke: {why(revoke)}; a read of the link's old target: {why(read)}"


main(test, peers=3, agents=1)
