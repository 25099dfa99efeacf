"""Each way of reading, under each kind of holder, meets all that can befall a capability."""

from pathlib import Path

import pytest
from conftest import Cluster
from readers import PAIRS, Holder, Read, Share, Way, link, member, pooled_child


def comes_to(read: Read, path: str, wanted: bytes | str, *meanwhile: bytes | str) -> None:
    def attempt() -> None:
        result = read(path)
        assert result in (wanted, *meanwhile)
        if result != wanted:
            raise LookupError(result)

    Cluster.eventually(attempt, LookupError)


@pytest.mark.parametrize(("way", "holder"), PAIRS)
def test_a_new_version_a_used_up_count_a_renewal_and_a_revocation(
    cluster: Cluster, source: Path, way: Way, holder: Holder
) -> None:
    share = Share(cluster, source)
    files = {f"shot/{'f' * length}": b"%d" % length for length in range(1, 40)}
    share.publish(files | {"scene": b"first"})

    with holder(share, "--follow", "--reads", 24) as held:
        issuer = "agent-1" if holder is pooled_child else share.owner
        with way(cluster, held) as read:
            assert [read("scene"), read("news")] == [b"first", "not_found"]
            share.publish({"scene": b"second", "news": b"news"})
            comes_to(read, "news", b"news", "not_found")
            assert read("scene") == b"second"

            results = ((name, read(name)) for name in files)
            refused, outcome = next(it for it in results if it[1] != files[it[0]])
            assert outcome == "exhausted"
            assert cluster.served(held.count) == 24
            cluster.run(share.owner, "top-up", held.count, "--reads", 200)
            comes_to(read, refused, files[refused], "exhausted")

            leaf = cluster.run(share.owner, "tree", held.count)[-1]["id"]
            renewed = cluster.run(issuer, "renew", leaf)["id"]
            # A member and a portal are never told the new id.
            if holder in (member, link):
                name, result = next(results)
                assert result == files[name]
            else:
                comes_to(read, "scene", "denied", b"second")
                held.cap = renewed

        with way(cluster, held) as read:
            assert read("scene") == b"second"
            cluster.run(share.owner, "revoke", held.count, "--wait")
            assert read([*files][-1]) == "denied"
            comes_to(read, "scene", "denied", b"second")
