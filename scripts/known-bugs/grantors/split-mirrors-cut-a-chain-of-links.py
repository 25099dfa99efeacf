"""The publisher is gone, and two partial mirrors hold all of the share between them.

`revoke --path` of a link to a link follows only the first, and exits with 0. A path behind a link
exits with 3. The target's grant stays live. `--control` keeps the publisher.
"""

from harness import CONTROL, Studio, Verdict, main, why


def test(s: Studio) -> Verdict:
    folder = s.folder("show", {"takes/t1/a": b"one", "approved/notes": b"", "edit/notes": b""})
    (folder / "approved/hero").symlink_to("../takes/t1")
    (folder / "edit/hero").symlink_to("../approved/hero")
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "admin")
    s.ok("admin", "mirror", "add", "show", "--to", "peer-2", "--path=takes", "--path=approved")
    s.ok("admin", "mirror", "add", "show", "--to", "peer-3", "--path=edit")
    if not CONTROL:
        s.ok("admin", "remove", "peer-1", "--transfer-to", "admin")
    spared = []
    for path in "edit/hero", "approved/hero/a":
        cap = s.ok("admin", "grant", "show", "--to=agent-1", "--path=takes/t1", "--reads=100")
        s.ok("agent-1", "cat", cap, "takes/t1/a")
        revoke = s.run("admin", "revoke", "--share", "show", "--path", path, "--wait")
        if s.run("agent-1", "cat", cap, "takes/t1/a").returncode != 4:
            spared.append(f"{path}: {why(revoke)}")
    return not spared, f"these revocations left the target's grant: {spared}"


main(test, peers=3, agents=1)
