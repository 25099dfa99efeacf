"""An administrator revokes frames in a folder that lies behind a link, as `latest/plates/p.####.exr@1-2`.

The command exits with 6 however often it is repeated, and their grant stays live.
`--control` runs the same command on the publisher.
"""

from harness import CONTROL, Studio, Verdict, main, why


def test(s: Studio) -> Verdict:
    folder = s.folder("show", {f"v2/plates/p.000{n}.exr": b"frame" for n in (1, 2)})
    (folder / "latest").symlink_to("v2")
    s.ok("peer-1", "share", folder, "--name", "show")
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--path", "v2", "--reads", 100)
    s.ok("agent-1", "cat", cap, "v2/plates/p.0001.exr")
    revoker, frames = "peer-1" if CONTROL else "admin", "latest/plates/p.####.exr@1-2"
    revoke = s.run(revoker, "revoke", "--share", "show", "--path", frames, "--wait")
    read = s.run("agent-1", "cat", cap, "v2/plates/p.0002.exr")
    is_right = (revoke.returncode, read.returncode) == (0, 4)
    return is_right, f"revoke: {why(revoke)}; a read of those frames: {why(read)}"


main(test, agents=1)
