"""Capabilities that follow their share."""

import pickle
import time
from collections.abc import Callable
from pathlib import Path

import fsspec
import pytest
from conftest import Cluster
from fsspec.caching import caches
from fsspec.callbacks import Callback

import countdown
from countdown import CountdownFileSystem, ReplacedError

SIZE = 3 << 20
Publish = Callable[[bytes], None]


@pytest.fixture
def show(
    cluster: Cluster, source: Path, fs: CountdownFileSystem, request: pytest.FixtureRequest
) -> tuple[str, Publish]:
    """A follower of a mirrored share, and a call that returns once `fs` sees a new `shot`."""
    name = f"show-{abs(hash(request.node.name))}"
    (source / "shot").write_bytes(b"1" * SIZE)
    cluster.run("admin", "share", source, "--name", name)
    cluster.run("admin", "mirror", "add", name, "--to", "peer-1")
    cap = cluster.run("admin", "grant", name, "--to=agent-1", "--reads=999", "--follow")[0]["id"]

    def publish(take: bytes) -> None:
        (source / "shot").write_bytes(take * SIZE)
        cluster.run("admin", "share", source, "--name", name, "--wait")

        def has_arrived() -> None:
            assert fs.cat_file(f"{cap}/shot", 0, 1) == take

        cluster.eventually(has_arrived, AssertionError)

    return cap, publish


@pytest.mark.parametrize("options", [{}, {"cache_type": "readahead"}])
def test_an_open_file_stays_in_its_version_and_a_new_one_follows(
    show: tuple[str, Publish], fs: CountdownFileSystem, options: dict[str, str]
) -> None:
    cap, publish = show
    with fs.open(f"{cap}/shot", **options) as old:
        assert old.read(1) == b"1"
        publish(b"2")
        with fs.open(f"{cap}/shot", **options) as new:
            assert new.read() == b"2" * SIZE
        old.seek(SIZE - 9)
        assert old.read() == b"1" * 9


@pytest.mark.parametrize("cache_type", sorted(it for it in caches if it and it != "parts"))
def test_no_cache_joins_two_versions(
    show: tuple[str, Publish], fs: CountdownFileSystem, cache_type: str
) -> None:
    cap, publish = show
    with fs.open(f"{cap}/shot", cache_type=cache_type) as file:
        head = file.read(9)
        publish(b"2")
        assert set(head + file.read()) == set(b"1")


@pytest.mark.parametrize("options", [{"block_size": 99}, {"cache_type": "none"}])
def test_the_generic_filesystem_joins_no_versions(
    show: tuple[str, Publish], fs: CountdownFileSystem, tmp_path: Path, options: dict[str, object]
) -> None:
    cap, publish = show
    generic = fsspec.filesystem("generic", default_method="current")
    with generic.open(f"countdown://{cap}/shot", **options) as file:
        head, pickled = file.read(9), pickle.dumps(file)
        publish(b"2")
        assert set(head + file.read()) == set(b"1")
    with pickle.loads(pickled) as copy:
        assert set(copy.read()) == set(b"1")
    (tmp_path / "local").write_bytes(b"3")
    with generic.open(f"file://{tmp_path}/local", **options) as file:
        assert file.read() == b"3"


def test_a_reference_to_a_whole_file_stays_in_its_version(
    show: tuple[str, Publish], fs: CountdownFileSystem
) -> None:
    cap, publish = show
    references = {"take": [f"countdown://{cap}/shot"]}
    with fsspec.filesystem("reference", fo=references, fs={"countdown": fs}).open("take") as file:
        head = file.read(9)
        publish(b"2")
        assert head + file.read() == b"1" * SIZE


def test_an_open_files_filesystem_reads_its_path_by_hash(
    show: tuple[str, Publish], fs: CountdownFileSystem
) -> None:
    """That is how a future cache would go round the file."""
    cap, publish = show
    with fs.open(f"{cap}/shot", cache_type="none") as original:
        assert original.read(1) == b"1"
        publish(b"2")
        for file in (original, pickle.loads(pickle.dumps(original))):
            assert file.fs.cat_ranges([file.path], [SIZE - 1], [SIZE]) == [b"1"]
            assert file.fs.cat_file(file.path, 0, 1) == b"1"
            with file.fs.open(file.path) as again:
                assert again.read(1) == b"1"


def test_a_file_whose_version_is_out_of_reach_raises_and_never_mixes(
    show: tuple[str, Publish], fs: CountdownFileSystem
) -> None:
    cap, publish = show
    with fs.open(f"{cap}/shot") as file:
        pickled = pickle.dumps(file)
        publish(b"2")
        with pickle.loads(pickled) as copy:
            assert copy.read(1) == b"1"
        fs.close()
        file.seek(SIZE - 9)
        with pytest.raises(ReplacedError, match="this gateway never sent those"):
            file.read()


@pytest.mark.parametrize("cache_type", ["readahead", "none", "all", "blockcache"])
def test_a_pickled_file_with_a_cache_stays_in_its_version(
    show: tuple[str, Publish], fs: CountdownFileSystem, cache_type: str
) -> None:
    cap, publish = show
    with fs.open(f"{cap}/shot", cache_type=cache_type) as file:
        assert file.read(9) == b"1" * 9
        pickled = pickle.dumps(file)
    publish(b"2")
    with pickle.loads(pickled) as copy:
        assert copy.read() == b"1" * (SIZE - 9)
    fs.close()
    with pytest.raises(ReplacedError):
        pickle.loads(pickled).read()


def test_a_range_of_a_changed_file_comes_from_the_newest_version(
    show: tuple[str, Publish], fs: CountdownFileSystem, cluster: Cluster, source: Path
) -> None:
    cap, _ = show
    assert fs.cat_file(f"{cap}/shot", SIZE - 1) == b"1"
    (source / "shot").write_bytes(b"2" * SIZE)
    name = cluster.run("admin", "show", cap)["share"]
    cluster.run("admin", "share", source, "--name", name, "--wait")

    def has_arrived() -> None:
        assert fs.cat_file(f"{cap}/shot", SIZE - 1) == b"2"

    cluster.eventually(has_arrived, AssertionError)


def test_a_pinned_job_stays_where_its_lender_was(
    show: tuple[str, Publish], fs: CountdownFileSystem
) -> None:
    cap, publish = show
    with (
        countdown.delegate(cap, "agent-1", reads=9, pin=True) as pinned,
        countdown.delegate(cap, "agent-1", reads=9) as following,
    ):
        publish(b"2")
        assert [fs.cat_file(f"{job}/shot", 0, 1) for job in (pinned, following)] == [b"1", b"2"]


def test_a_folder_that_changes_while_it_is_copied_arrives_in_one_version(
    show: tuple[str, Publish], fs: CountdownFileSystem, source: Path, tmp_path: Path
) -> None:
    cap, publish = show
    copy = tmp_path / "copy"
    (source / "sound").write_bytes(b"2")
    publish(b"2")

    class PublishesBetweenFiles(Callback):
        def branched(self, path_1: str, path_2: str, **_: object) -> Callback:
            if path_1.endswith("sound"):
                (source / "sound").write_bytes(b"3")
                publish(b"3")
            return Callback()

    fs.get(f"{cap}/", copy, recursive=True, callback=PublishesBetweenFiles())
    assert [(copy / name).read_bytes()[:1] for name in ("shot", "sound")] == [b"2", b"2"]
    fs.get(f"{cap}/", f"{copy}/", recursive=True)
    assert [(copy / name).read_bytes()[:1] for name in ("shot", "sound")] == [b"3", b"3"]


def test_a_prune_spares_an_open_file_and_tells_a_walk_the_truth(
    cluster: Cluster, source: Path, fs: CountdownFileSystem
) -> None:
    (source / "below").mkdir()
    (source / "plate").write_bytes(b"1" * SIZE)
    cluster.run("admin", "share", source, "--name", "pruned")
    cap = cluster.run("admin", "grant", "pruned", "--to=agent-1", "--reads=999", "--follow")
    cap = cap[0]["id"]
    file, walk = fs.open(f"{cap}/plate", cache_type="readahead"), fs.walk(cap)
    old = fs._fixed()
    next(walk), old.ls(cap)
    (source / "notes").touch()
    cluster.run("admin", "share", source, "--name", "pruned")
    cluster.run("admin", "prune", "pruned", "--keep", 1)

    def is_gone() -> None:
        # A peer keeps a version open for some seconds after each read of it.
        time.sleep(5)
        with pytest.raises(ReplacedError):
            old.info(f"{cap}/below/nothing")

    cluster.eventually(is_gone, FileNotFoundError)
    assert file.read() == b"1" * SIZE
    with pytest.raises(ReplacedError):
        next(walk)
