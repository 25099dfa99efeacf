"""`revoke --path` of a deleted shot exits with 6 for good, once only a partial mirror is left.

The mirror was given each shot by name, and holds every file of both versions. The publisher is
removed. `--control` gives the mirror the folder above the shots.
"""

import shutil

from harness import CONTROL, Studio, Verdict, main, need, until, why


def test(s: Studio) -> Verdict:
    folder = s.folder("show", {"shots/one/a": b"one", "shots/one/b": b"b", "shots/two/a": b"two"})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "admin")
    paths = ["--path=shots"] if CONTROL else ["--path=shots/one", "--path=shots/two"]
    s.ok("admin", "mirror", "add", "show", "--to", "peer-2", *paths)
    kept, cut = (
        s.ok("admin", "grant", "show", "--to=agent-1", "--path", path, "--reads=1000")
        for path in ("shots/one", "shots/two")
    )
    shutil.rmtree(folder / "shots/two")
    s.ok("peer-1", "share", folder, "--name", "show", "--wait")
    s.ok("admin", "remove", "peer-1", "--transfer-to", "admin")
    need(until(20, lambda: not s.run("agent-1", "cat", kept, "shots/one/a").returncode), "no read")

    tries = [s.run("admin", "revoke", "--share", "show", "--path=shots/two") for _ in range(2)]
    need(s.show(cut)["state"] == "revoked", "the shot's grant is live")
    return not any(it.returncode for it in tries), f"{why(tries[0])}; then {tries[1].returncode}"


main(test, peers=2, agents=1)
