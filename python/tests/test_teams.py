"""A team's member uses the grant's own id."""

import time
from pathlib import Path

import pytest
from conftest import Cluster

from countdown import CountdownFileSystem, DeniedError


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


def test_a_member_that_is_admitted_again_reads_again(cluster: Cluster, source: Path) -> None:
    (source / "plate").write_bytes(b"plate")
    cluster.run("admin", "share", source, "--name", "for-temps")
    cluster.run("admin", "team", "add", "temps")
    invitation = source.parent / "temps-invitation"
    invitation.write_text(cluster.run("admin", "invite", "--team", "temps")["invitation"])
    cluster.run("temps-1", "join", invitation)
    cap = cluster.run("admin", "grant", "for-temps", "--to", "team:temps", "--reads", 900)[0]["id"]
    fs = CountdownFileSystem(home=cluster.home("temps-1"))

    def read_for_a_minute() -> None:
        for _ in range(600):
            fs.cat_file(f"{cap}/plate")
            time.sleep(0.1)

    try:
        assert fs.cat_file(f"{cap}/plate") == b"plate"
        cluster.run("admin", "team", "member", "temps", "temps-1", "--remove")
        with pytest.raises(DeniedError):
            read_for_a_minute()
        cluster.run("admin", "team", "member", "temps", "temps-1")
        assert fs.cat_file(f"{cap}/plate") == b"plate"
    finally:
        fs.close()
