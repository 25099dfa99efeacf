"""A team's member uses the grant's own id."""

from pathlib import Path

from conftest import Cluster

from countdown import CountdownFileSystem


def test_a_member_reads_and_writes_under_its_teams_grants(cluster: Cluster, source: Path) -> None:
    (source / "plate").write_bytes(b"plate")
    cluster.run("admin", "share", source, "--name", "for-team")
    cluster.run("admin", "receive", "for-team")
    cluster.run("admin", "team", "add", "crew")
    invitation = source.parent / "invitation"
    invitation.write_text(cluster.run("admin", "invite", "--team", "crew")["invitation"])
    cluster.run("crew-1", "join", invitation)
    reads, writes = (
        cluster.run("admin", "grant", "for-team", "--to", "team:crew", kind, 20)[0]["id"]
        for kind in ["--reads", "--writes"]
    )

    fs = CountdownFileSystem(home=cluster.home("crew-1"))
    try:
        assert fs.cat_file(f"{reads}/plate") == b"plate"
        fs.pipe_file(f"{writes}/frame", b"frame")
    finally:
        fs.close()
    assert (source / "frame").read_bytes() == b"frame"
