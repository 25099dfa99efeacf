"""Libraries above this one that would hide a refusal or a link, and many files left open."""

import gzip
import os
import resource
from contextlib import ExitStack

import fsspec
import pytest

from countdown import ExhaustedError

# The few lines of each library that matter, as neither is a dependency.
ZARR_2 = """
class FSStore:
    def __init__(self, url):
        self.map = fsspec.get_mapper(url)
    def __getitem__(self, key):
        try:
            return self.map[key]
        except (KeyError, OSError) as error:
            raise KeyError(key) from error
    def listdir(self):
        try:
            return self.map.fs.ls(self.map.root, detail=False)
        except OSError:
            return []
"""
PYARROW = """
def get_file_info_selector(fs, folder):
    found = fs.find(folder, withdirs=True, detail=True)
    return {path: info["size"] for path, info in found.items() if info["type"] == "file"}
"""


def module(name, source):
    names = {"__name__": name, "fsspec": fsspec}
    exec(source, names)
    return names


@pytest.fixture
def spent(share, fs):
    """A capability for `f` with no unit left."""
    cap = share({"f": b"1", "g": b"2"}, reads=1)
    fs.cat_file(f"{cap}/g")
    return cap


@pytest.mark.parametrize("cache", ["blockcache", "filecache", "simplecache"])
def test_a_caching_layer_takes_no_refusal_for_absence(cluster, spent, tmp_path, cache):
    options = {"target_protocol": "countdown", "cache_storage": str(tmp_path / "cache")}
    layer, path = fsspec.filesystem(cache, **options), f"{spent}/f"
    for call in (layer.exists, layer.isfile, layer.isdir):
        with pytest.raises(ExhaustedError):
            call(path)
    for on_error in ("return", "omit"):
        with pytest.raises(ExhaustedError):
            layer.cat([path], on_error=on_error)
    cluster.run("admin", "top-up", spent, "--reads", 100)
    assert cluster.eventually(lambda: layer.exists(path), ExhaustedError)
    assert (layer.isfile(path), layer.isdir(path), layer.exists(f"{path}2")) == (True, False, False)
    assert layer.cat([path], on_error="omit") == {path: b"1"}


def test_a_caching_layer_over_another_filesystem_is_as_it_was(tmp_path):
    layer = fsspec.filesystem("filecache", target_protocol="file", cache_storage=str(tmp_path))
    assert layer.isdir(str(tmp_path)) and not layer.exists(f"{tmp_path}/missing")
    assert layer.cat([f"{tmp_path}/missing"], on_error="omit") == {}


def test_zarr_2_takes_no_refusal_for_a_missing_chunk(cluster, spent):
    store = module("zarr.storage", ZARR_2)["FSStore"](f"countdown://{spent}")
    for call in (lambda: store["f"], store.listdir):
        with pytest.raises(RuntimeError) as raised:
            call()
        assert isinstance(raised.value.__cause__, ExhaustedError)
    cluster.run("admin", "top-up", spent, "--reads", 100)
    assert cluster.eventually(lambda: store["f"], RuntimeError) == b"1"
    with pytest.raises(KeyError):
        store["missing"]


def test_pyarrow_finds_what_links_lead_to(share, fs, source):
    (source / "table").mkdir()
    for link, target in {"b": "../old/b", "more": "../old", "dead": "nothing"}.items():
        (source / "table" / link).symlink_to(target)
    cap = share({"table/a": b"1", "old/b": b"22"})
    found = module("pyarrow.fs", PYARROW)["get_file_info_selector"](fs, f"{cap}/table")
    assert found == {f"{cap}/table/a": 1, f"{cap}/table/b": 2, f"{cap}/table/more/b": 2}
    assert [it["type"] for it in fs.ls(f"{cap}/table")] == ["file", "link", "link", "link"]


def test_idle_open_files_keep_no_other_from_being_read(share, fs):
    content = bytes(range(256)) * (32 << 10)
    cap, limits = share({"f": content}), resource.getrlimit(resource.RLIMIT_NOFILE)
    with ExitStack() as stack:
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        # More than the replies that a gateway keeps open.
        files = [stack.enter_context(fs.open(f"{cap}/f")) for _ in range(1100)]
        assert fs.exists(f"{cap}/f")
        assert all(file.read(9) == content[:9] for file in files)
        assert files[0].read() == content[9:]


@pytest.mark.parametrize("cache", ["filecache", "simplecache"])
def test_a_cache_that_unpacks_keeps_nothing_of_a_refused_read(cluster, share, tmp_path, cache):
    content = os.urandom(3 << 20)
    cap = share({"f.gz": gzip.compress(content, 0)}, reads=3)
    options = {"target_protocol": "countdown", "cache_storage": str(tmp_path / "cache")}
    layer = fsspec.filesystem(cache, compression="infer", **options)

    def read():
        with layer.open(f"{cap}/f.gz") as file:
            return file.read()

    with pytest.raises(ExhaustedError):
        read()
    cluster.run("admin", "top-up", cap, "--reads", 100)
    assert cluster.eventually(read, ExhaustedError) == content == read()


def test_a_refused_refresh_does_not_make_a_cached_file_current(cluster, fs, source, tmp_path):
    def publish(content):
        (source / "f").write_bytes(content)
        (source / f"of-{len(content)}").touch()
        cluster.run("admin", "share", source, "--name", "refreshed")

    publish(b"old")
    cap = cluster.run("admin", "grant", "refreshed", "--to=agent-1", "--reads=9", "--follow")
    cap, newer = cap[0]["id"], os.urandom(12 << 20)
    path = f"{cap}/f"
    options = {"target_protocol": "countdown", "cache_storage": str(tmp_path / "cache")}
    layer = fsspec.filesystem("filecache", check_files=True, **options)
    assert layer.cat(path) == b"old"
    publish(newer)
    cluster.eventually(lambda: fs.info(f"{cap}/of-{len(newer)}"), FileNotFoundError)
    for _ in range(2):
        with pytest.raises(ExhaustedError):
            layer.cat(path)


def test_a_mapping_finds_a_key_in_either_spelling(share, fs):
    mapping = fs.get_mapper(share({"e\u0301": b"1"}))
    for key in ("e\u0301", "\u00e9"):
        assert mapping.getitems([key], on_error="return") == {key: b"1"}


@pytest.mark.xfail(reason="fsspec's mapping omits every error: see zarr2-swallows-refusal.md")
def test_a_mapping_of_references_omits_no_refused_key(spent, fs):
    references = {name: [f"countdown://{spent}/{name}", 0, 1] for name in "fg"}
    mapping = fsspec.filesystem("reference", fo=references, fs=fs).get_mapper()
    with pytest.raises((ExhaustedError, RuntimeError)):
        mapping.getitems(["f", "g"], on_error="omit")


@pytest.mark.parametrize("cache", ["filecache", "simplecache"])
def test_a_second_worker_leaves_the_file_that_the_first_has_cached(share, fs, tmp_path, cache):
    path = f"{share({'f': b'1'})}/f"
    layer = fsspec.filesystem(cache, fs=fs, cache_storage=str(tmp_path / "cache"))
    assert layer.cat(path) == b"1"
    # The second found no entry a moment before, and now begins its own fetch.
    with open(layer._make_local_details(path), "rb") as cached:
        assert cached.read() == b"1"
