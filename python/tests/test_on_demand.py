"""Reading through an on-demand mirror."""

from pathlib import Path

from conftest import Cluster

from countdown import CountdownFileSystem


def test_a_second_read_is_a_hit_at_the_mirror(
    cluster: Cluster, source: Path, fs: CountdownFileSystem
) -> None:
    plate = bytes(range(256)) * 1024
    (source / "plate").write_bytes(plate)
    cluster.run("admin", "share", source, "--name", "farm")
    cluster.run("admin", "mirror", "add", "farm", "--to", "peer-1", "--on-demand")
    grant = ["grant", "farm", "--to", "agent-1", "--reads", 100]
    caches = []
    for _ in range(2):
        cap = cluster.run("admin", *grant)[0]["id"]
        assert fs.cat_file(f"{cap}/plate") == plate
        caches.append(cluster.run("admin", "mirror", "list", "farm")[0]["cache"])
    first, second = caches
    assert first["bytes"] > len(plate)
    assert second["hits"] > first["hits"]
    assert second["misses"] == first["misses"] > 0
