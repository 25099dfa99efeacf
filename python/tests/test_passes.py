"""``--passes N`` pays for N passes with every tool and kind of holder, and for few more."""

import itertools
import os
import shlex
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import fsspec
import pytest
import readers
from conftest import Cluster
from readers import PAIRS, Held, Holder, Share, Way, gateway, lend, new_team

from countdown import CountdownFileSystem

MIB = 1 << 20


def granted(cluster: Cluster, cap: str) -> int:
    return int(cluster.run("admin", "show", cap)["granted"])


@pytest.mark.parametrize("per_folder", [2, 160])
@pytest.mark.parametrize(("way", "holder"), [it for it in PAIRS if it[0] is not readers.get])
def test_a_pass_reads_each_file_by_a_symbolic_link(
    cluster: Cluster, source: Path, way: Way, holder: Holder, per_folder: int
) -> None:
    # In no order that read-ahead could guess.
    names = [f"{number // per_folder}/{number}" for number in (it * 37 % 160 for it in range(160))]
    share = Share(cluster, source)
    links = {f"cut/{it}": f"../../frames/{it}" for it in names}
    share.publish({f"frames/{it}": it.encode() for it in names} | links)
    with holder(share, "--passes", 1) as held, way(cluster, held) as read:
        assert [read(f"cut/{it}") for it in names] == [it.encode() for it in names]


@pytest.mark.parametrize("per_folder", [2, 300])
def test_a_pass_gets_each_file_by_its_name(
    cluster: Cluster, source: Path, tmp_path: Path, per_folder: int
) -> None:
    share, names = Share(cluster, source), [f"{it // per_folder}/{it}" for it in range(300)]
    share.publish({it: it.encode() for it in names})
    (tmp_path / "wanted").write_text("\n".join(names))
    cap = share.grant("agent-1", "--passes", 1)
    cluster.run("agent-1", "get", cap, tmp_path / "copy", "--paths-from", tmp_path / "wanted")
    assert [(tmp_path / "copy" / it).read_text() for it in names] == names


@pytest.mark.parametrize("layer", ["filecache", "blockcache"])
def test_a_pass_fills_a_caching_layer(
    cluster: Cluster, fs: CountdownFileSystem, source: Path, tmp_path: Path, layer: str
) -> None:
    share, names = Share(cluster, source), [str(it * 37 % 160) for it in range(160)]
    share.publish({it: it.encode() for it in names})
    cap = share.grant("agent-1", "--passes", 1)
    cached = fsspec.filesystem(layer, fs=fs, cache_storage=str(tmp_path / "cache"))
    assert [cached.cat_file(f"{cap}/{it}").decode() for it in names] == names


def test_a_few_look_ups_do_not_pay_for_a_long_listing(
    cluster: Cluster, fs: CountdownFileSystem, source: Path
) -> None:
    share, target = Share(cluster, source), "/".join(["t" * 250] * 15)
    share.publish({f"link-{it}": target for it in range(3000)} | {f"{it}": b"" for it in range(99)})
    cap = share.grant("agent-1", "--reads", 1000)
    assert all(fs.exists(f"{cap}/{it}") for it in range(3))
    assert cluster.served(cap) == 4
    # The folder has 11 pages.
    assert all(fs.exists(f"{cap}/{it}") for it in range(99))
    assert cluster.served(cap) <= 2 * 11


@pytest.mark.parametrize("shared_by", ["team", "one child", "a child for each task"])
def test_tasks_that_read_ahead_divide_one_pass(
    cluster: Cluster, source: Path, shared_by: str
) -> None:
    share = Share(cluster, source)
    share.publish({f"plate.{it:04}": bytes(100_000) for it in range(600)})
    team, members = new_team(cluster, 8) if shared_by == "team" else ("agent-1", [])
    cap = share.grant(team, "--passes", 1, "--leaves", 32)
    nodes = [Held(it, cap, cap) for it in members] or [lend(cluster, cap)]
    for first, node in zip(range(0, 600, 25), itertools.cycle(nodes)):
        held = lend(cluster, cap) if shared_by == "a child for each task" else node
        with gateway(cluster, held) as read:
            for frame in range(first, first + 25):
                assert read(f"plate.{frame:04}") == bytes(100_000), frame
    assert granted(cluster, cap) < 2 * 600


def test_a_teams_passes_outlast_a_crash(cluster: Cluster, source: Path) -> None:
    share, names = Share(cluster, source), ["f" * length for length in range(1, 200)]
    (team, members), (_, [share.owner]) = new_team(cluster, 6), new_team(cluster, 1)
    with ExitStack() as stack:

        def serve() -> subprocess.Popen[bytes]:
            line = [cluster.binary, "--home", cluster.home(share.owner), "serve"]
            line += ["--listen", "127.0.0.1:0"]
            peer = stack.enter_context(subprocess.Popen(line, stdout=subprocess.PIPE))
            stack.callback(peer.terminate)
            assert peer.stdout.readline()
            return peer

        peer = serve()
        share.publish({it: it.encode() for it in names})
        cap = share.grant(team, "--passes", len(members))
        reads = [stack.enter_context(gateway(cluster, Held(it, cap, cap))) for it in members]
        for name in names:
            if name == names[20]:
                peer.send_signal(signal.SIGKILL)
                peer.wait()
                serve()
            assert [read(name) for read in reads] == [name.encode()] * len(members)
    assert granted(cluster, cap) == len(members) * (len(names) + 1 + 64)


DELIVERIES: dict[str, dict[str, bytes | str]] = {
    "folders": {f"asset{it}/usd": b"usd" for it in range(300)},
    "held frames": {"0": bytes(3 * MIB)} | {f"{it}": "0" for it in range(1, 48)},
    "linked folders": {f"v3/exr/{it}": b"exr" for it in range(80)}
    | {"latest": "v3", "final": "latest", "v3/proxy": "exr", "v3/exr/up": ".."},
    "circles": {f"{it}/{frame}.exr": b"exr" for it in "abcdef" for frame in range(20)}
    | {f"{one}/to-{other}": f"../{other}" for one, other in itertools.permutations("abcdef", 2)},
}


PAYS_FOR_TWO = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="link-pass-pays-for-two-wgets"
)


@pytest.mark.parametrize(
    ("delivery", "takes_checksums"),
    [*((it, True) for it in DELIVERIES), pytest.param("folders", False, marks=PAYS_FOR_TWO)],
)
def test_a_links_pass_pays_for_the_guides_wget_and_the_checksums_and_not_for_two(
    cluster: Cluster, source: Path, tmp_path: Path, delivery: str, takes_checksums: bool
) -> None:
    share, guide = Share(cluster, source), Path(__file__).parents[2] / "docs/guides/delivery.md"
    share.publish(DELIVERIES[delivery])
    line = next(it for it in guide.read_text().splitlines() if it.startswith("wget "))
    with readers.link(share, "--passes", 1) as held:
        line += f" -q --no-proxy -P {shlex.quote(str(tmp_path / 'got'))}"
        code = subprocess.call(["sh", "-c", line], env=os.environ | {"URL": held.cap})
        for folder, _, _ in os.walk(tmp_path / "got") if takes_checksums else ():
            inside = "".join(f"{it}/" for it in Path(folder).relative_to(tmp_path / "got").parts)
            url = f"{held.cap}{inside}?b3sums"
            subprocess.check_call(["curl", "-fsS", "--noproxy", "*", "-o", os.devnull, url])
    assert code == (8 if delivery == "circles" else 0)
    assert 1.2 < granted(cluster, held.count) / cluster.served(held.count) < 2


def test_a_pass_fits_its_version_though_the_share_grows_faster_than_it_is_listed(
    cluster: Cluster, source: Path
) -> None:
    share, is_granted = Share(cluster, source), threading.Event()
    share.publish({f"library/{it}/f": b"f" for it in range(2000)})
    cluster.run(share.owner, "owners", share.name, "--add", "agent-2")

    def publish() -> None:
        for turn in itertools.takewhile(lambda _: not is_granted.is_set(), range(20)):
            share.publish({f"new{turn}/{it}": b"%d" % it for it in range(700)})

    with ThreadPoolExecutor() as pool:
        publishing = pool.submit(publish)
        [cap] = cluster.run("agent-2", "grant", share.name, "--to", "agent-1", "--passes", 1)
        is_granted.set()
        publishing.result()
    plan = cluster.run("agent-1", "delegate", cap["id"], "--to", "agent-2", "--dry-run")
    assert cap["granted"] == plan["reads"]
