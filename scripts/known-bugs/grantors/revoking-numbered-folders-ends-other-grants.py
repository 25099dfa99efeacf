"""`revoke --path 'sh###@10-20x10'` names two shots, of which one has a link to the assets.

It also revokes another device's grant of those assets. `--control` names the two folders one by one.
"""

from harness import CONTROL, Studio, Verdict, main, need, why

PATHS = ["sh010", "sh020"] if CONTROL else ["sh###@10-20x10"]


def test(s: Studio) -> Verdict:
    folder = s.folder("show", {"sh010/plate": b"1", "sh020/plate": b"2", "assets/skin": b"skin"})
    (folder / "sh010/assets").symlink_to("../assets")
    s.ok("peer-1", "share", folder, "--name", "show")
    shot = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--path", "sh010", "--reads", 100)
    assets = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--path", "assets", "--reads", 100)
    s.ok("peer-1", "revoke", "--share", "show", *(f"--path={it}" for it in PATHS), "--wait")
    need(s.show(shot)["state"] == "revoked", "the shot's grant stays")
    read = s.run("agent-2", "cat", assets, "assets/skin")
    return not read.returncode, f"a read under the grant of the assets: {why(read)}"


main(test)
