"""Libraries above this one that would hide a refusal or a link, and many files left open."""

import gzip
import os
import resource
import subprocess
import sys
import zipfile
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import fsspec
import fsspec.generic
import pytest
from fsspec.implementations.cached import WholeFileCacheFileSystem

from countdown import ExhaustedError, _http

# The few lines of zarr that matter, as it is no dependency.
ZARR_2 = """
class FSStore:
    def __init__(self, url):
        self.map = fsspec.get_mapper(url)
    def __getitem__(self, key):
        try:
            return self.map[key]
        except (KeyError, OSError) as error:
            raise KeyError(key) from error
    def getitems(self, keys):
        found = self.map.getitems(keys, on_error="return")
        for it in found.values():
            if isinstance(it, Exception) and not isinstance(it, (KeyError, OSError)):
                raise it
        return {key: it for key, it in found.items() if not isinstance(it, Exception)}
    def listdir(self):
        try:
            return self.map.fs.ls(self.map.root, detail=False)
        except OSError:
            return []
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
    assert type(layer) is WholeFileCacheFileSystem
    assert type(layer).exists is fsspec.AbstractFileSystem.exists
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


def test_zarr_2_takes_no_refusal_in_an_archive_for_a_missing_chunk(share, fs, source):
    with zipfile.ZipFile(source / "array.zip", "w") as archive:
        for key in "012":
            archive.writestr(key, os.urandom(2 << 20))
    store = module("zarr.storage", ZARR_2)["FSStore"](
        f"zip::countdown://{share({}, reads=5)}/array.zip"
    )
    with pytest.raises(RuntimeError):
        store.getitems(list("012"))


def dataset(fs, folder, maxdepth=None):
    """The files that pyarrow finds, and their sizes."""
    found = fs.find(folder, maxdepth=maxdepth, withdirs=True, detail=True).items()
    return {path[len(folder) + 1 :]: it["size"] for path, it in found if it["type"] == "file"}


def test_pyarrow_finds_what_links_lead_to(share, fs, source):
    (source / "table").mkdir()
    for link, target in {"b": "../old/b", "more": "../old", "dead": "nothing"}.items():
        (source / "table" / link).symlink_to(target)
    table = share({"table/a": b"1", "old/b": b"22"}) + "/table"
    assert dataset(fs, table) == dataset(fs, table, 2) == {"a": 1, "b": 2, "more/b": 2}
    assert dataset(fs, table, 1) == {"a": 1, "b": 2}
    for rows in (fs.glob(f"{table}/**/*", detail=True), fs.find(table, detail=True)):
        assert [it["type"] for it in rows.values()] == ["file", "link", "link", "link"]
    assert [it["type"] for it in fs.ls(table)] == ["file", "link", "link", "link"]


def test_pyarrow_finds_each_file_once_though_links_lead_back(share, fs, source):
    links = {"table/up": "..", "table/here": ".", "table/loop": "loop", "table/more": "../old"}
    for link, target in (links | {"old/back": "../alias", "alias": "table"}).items():
        (source / link).parent.mkdir(exist_ok=True)
        (source / link).symlink_to(target)
    cap = share({"table/a": b"1", "old/b": b"22"})
    assert dataset(fs, f"{cap}/table") == dataset(fs, f"{cap}/alias") == {"a": 1, "more/b": 2}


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


def test_open_files_under_all_capabilities_share_one_bound(share, fs, monkeypatch):
    monkeypatch.setattr("countdown._gateway.MAX_PARKED", 10)
    content = bytes(range(256)) * (8 << 10)
    caps = [share({"f": content}) for _ in range(3)]
    assert all(fs.exists(f"{cap}/f") for cap in caps)
    before = len(os.listdir("/proc/self/fd"))
    with ExitStack() as stack:
        files = [stack.enter_context(fs.open(f"{cap}/f")) for cap in caps * 20]
        assert len(os.listdir("/proc/self/fd")) <= before + 10
        assert all(file.read(200_000) == content[:200_000] for file in files)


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


def test_a_refused_read_never_leaves_another_file_of_its_name_current(cluster, share, tmp_path):
    options = {"target_protocol": "countdown", "cache_storage": str(tmp_path / "cache")}
    layer, newer = fsspec.filesystem("filecache", same_names=True, **options), os.urandom(5 << 20)
    assert layer.cat(f"{share({'f': b'old'})}/f") == b"old"
    cap = share({"f": newer}, reads=3)
    with pytest.raises(ExhaustedError):
        layer.cat(f"{cap}/f")
    cluster.run("admin", "top-up", cap, "--reads", 100)
    assert cluster.eventually(lambda: layer.cat(f"{cap}/f"), ExhaustedError) == newer


def test_a_mapping_finds_a_key_in_either_spelling(share, fs):
    mapping = fs.get_mapper(share({"e\u0301": b"1"}))
    for key in ("e\u0301", "\u00e9"):
        assert mapping.getitems([key], on_error="return") == {key: b"1"}


def test_a_mapping_of_references_omits_no_refused_key(cluster, spent, fs):
    references = {name: [f"countdown://{spent}/{name}", 0, 1] for name in "fg"}
    mapping = fsspec.filesystem("reference", fo=references, fs=fs).get_mapper()
    omit = partial(mapping.getitems, ["f", "g"], on_error="omit")
    # zarr 2 would swallow an `OSError`.
    for call in (omit, lambda: mapping["f"]):
        with pytest.raises(RuntimeError) as raised:
            call()
        assert isinstance(raised.value.__cause__, ExhaustedError)
    cluster.run("admin", "top-up", spent, "--reads", 100)
    assert cluster.eventually(omit, RuntimeError) == {"f": b"1", "g": b"2"}
    assert isinstance(fs.cat_ranges([f"{spent}/missing"], 0, 1)[0], FileNotFoundError)


@pytest.mark.parametrize(
    ("cache", "check_files"), [("filecache", False), ("filecache", True), ("simplecache", False)]
)
def test_a_second_worker_leaves_the_file_that_the_first_has_cached(
    share, fs, tmp_path, monkeypatch, cache, check_files
):
    path, storage = f"{share({'f': b'1'})}/f", tmp_path / "cache"
    options = {"cache_storage": str(storage), "check_files": check_files, "cache_check": 0}
    # As in two processes, neither hears of the other's entries.
    first, second = (
        fsspec.filesystem(cache, fs=fs, skip_instance_cache=True, **options) for _ in "12"
    )
    with first.open(path) as file:
        cached, send, seen = Path(file.name), _http.Connection.get, []

    def get(*arguments):
        seen.append(cached.exists())
        send(*arguments)

    monkeypatch.setattr(_http.Connection, "get", get)
    if cache == "simplecache":
        # It keeps no entries, so the second looked for the file a moment before that was there.
        monkeypatch.setattr(type(second), "_check_file", lambda *_: None)
    assert second.cat(path) == b"1"
    assert seen and all(seen)


def test_a_layer_that_first_imports_the_package_raises_refusals_and_so_does_its_copy(spent):
    program = f"""
import fsspec, pickle
fsspec.register_implementation("countdown", "countdown.CountdownFileSystem", clobber=True)
layer = fsspec.filesystem("filecache", target_protocol="countdown", skip_instance_cache=True)
for each in (layer, pickle.loads(pickle.dumps(layer))):
    try:
        print(each.exists("{spent}/f"))
    except OSError as error:
        print(type(error).__name__)
"""
    printed = subprocess.check_output([sys.executable, "-c", program], text=True)
    assert printed.split() == ["ExhaustedError"] * 2


@pytest.mark.parametrize("cache", ["filecache", "simplecache"])
def test_a_layer_gives_local_files_and_refuses_to_write(share, tmp_path, cache):
    url = f"{cache}::countdown://{share({'f': b'1', 'g': b'2'})}"
    options = {cache: {"cache_storage": str(tmp_path / "cache")}}
    names = fsspec.open_local(f"{url}/*", **options)
    assert [Path(name).read_bytes() for name in names] == [b"1", b"2"]
    assert fsspec.open_local(f"{url}/f", **options) == names[0]
    with pytest.raises(OSError, match="read-only"):
        fsspec.open(f"{url}/f", "wb", **options).open()


def test_find_lists_every_file_of_a_maze_of_links_and_of_many_links_to_one_folder(
    share, fs, source
):
    links = {f"maze/{a}/to{b}": f"../{b}" for a in range(8) for b in range(8) if a != b}
    links |= {f"shots/{it}": "../lib" for it in range(1100)} | {"lib/back": "../shots"}
    links |= {"door/in": "../maze/0", "twice/a": "../door", "twice/b": "../door"}
    for link, target in links.items():
        (source / link).parent.mkdir(parents=True, exist_ok=True)
        (source / link).symlink_to(target)
    top = share({"lib/f": b"1"} | {f"maze/{it}/f": bytes(it) for it in range(8)}, reads=10_000)
    assert len(dataset(fs, f"{top}/shots")) == 1100
    assert dataset(fs, f"{top}/maze", 3)
    assert sorted(dataset(fs, f"{top}/maze").values()) == sorted(list(range(8)) * 8)
    assert sorted(dataset(fs, f"{top}/door").values()) == list(range(8))
    assert {"a/in/f", "b/in/f"} <= set(dataset(fs, f"{top}/twice"))


def test_rsync_raises_a_refusal(share, tmp_path):
    cap = share({f"d/{number}": os.urandom(9) for number in range(10)}, reads=6)
    with pytest.raises(ExhaustedError):
        fsspec.generic.rsync(f"countdown://{cap}/d", str(tmp_path / "copy"))


def test_rsync_raises_a_refusal_in_the_call_that_first_imports_countdown(share, tmp_path):
    cap = share({f"d/{number}": os.urandom(9) for number in range(10)}, reads=6)
    program = "import fsspec.generic, sys; fsspec.generic.rsync(*sys.argv[1:])"
    words = [sys.executable, "-c", program, f"countdown://{cap}/d", tmp_path / "copy"]
    assert b"ExhaustedError" in subprocess.run(words, capture_output=True).stderr


def test_a_generic_copy_raises_a_refused_write(writer, tmp_path):
    (tmp_path / "other").write_bytes(b"other")
    with pytest.raises(ValueError, match="taken"):
        fsspec.filesystem("generic").copy([f"{tmp_path}/other"], [f"countdown://{writer}/plate"])


@pytest.mark.parametrize(
    ("layer", "on_error"), [("", "raise"), ("", "omit"), ("", "return"), ("simplecache::", "omit")]
)
def test_a_mapping_over_an_archive_raises_a_refusal(share, source, layer, on_error):
    with zipfile.ZipFile(source / "a.zip", "w") as archive:
        for key in "012":
            archive.writestr(key, os.urandom(2 << 20))
    url = f"zip::{layer}countdown://{share({}, reads=5)}/a.zip"
    with pytest.raises(ExhaustedError):
        fsspec.get_mapper(url).getitems(list("012"), on_error=on_error)


def test_a_mapping_over_an_archive_still_omits_a_missing_key(share, source):
    with zipfile.ZipFile(source / "a.zip", "w") as archive:
        archive.writestr("0", b"zero")
    mapping = fsspec.get_mapper(f"zip::countdown://{share({})}/a.zip")
    assert mapping.getitems(["0", "1"], on_error="omit") == {"0": b"zero"}
    assert mapping.fs.cat(["0", "1"], on_error="omit") == {"0": b"zero"}


def test_the_generic_filesystem_takes_no_refusal_for_absence(share, spent, tmp_path):
    generic = fsspec.filesystem("generic", default_method="current")
    questions = [generic.exists, generic.isfile, generic.isdir]
    walk, cat = lambda url: list(generic.walk(url)), lambda url: generic.cat([url], on_error="omit")
    for ask in [*questions, walk, cat]:
        with pytest.raises(ExhaustedError):
            ask(f"countdown://{spent}/d")
    top = f"countdown://{share({'d/f': b''})}"
    assert [ask(f"{top}/d") for ask in questions] == [True, False, True]
    assert [ask(f"file://{tmp_path}") for ask in questions] == [True, False, True]
    assert not any(ask(f"{top}/typo") for ask in questions)
    assert [names for _, _, names in generic.walk(f"{top}/d")] == [["f"]]
    assert not list(generic.walk(f"{top}/typo"))
    assert [list(cat(f"{top}/{name}").values()) for name in ("d/f", "typo")] == [[b""], []]


def test_a_generic_filesystem_that_is_older_than_the_import_raises_refusals(spent):
    program = f"""
import fsspec
generic = fsspec.filesystem("generic")
import countdown
fsspec.register_implementation("countdown", countdown.CountdownFileSystem, clobber=True)
try:
    print(generic.isfile("countdown://{spent}/f"))
except countdown.ExhaustedError:
    print("raised")
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "raised\n"


def test_the_isdir_of_generic_that_first_imports_the_package_raises_a_refusal(spent):
    program = f"""
import fsspec
fsspec.register_implementation("countdown", "countdown.CountdownFileSystem", clobber=True)
try:
    print(fsspec.filesystem("generic").isdir("countdown://{spent}/f"))
except RuntimeError as error:
    print(type(error.__cause__).__name__)
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "ExhaustedError\n"


def test_pillow_takes_no_refusal_for_the_last_page_of_a_tiff(share, fs):
    # The few lines of Pillow that matter, as it is no dependency.
    module = {"__name__": "PIL.TiffImagePlugin"}
    exec("def load(fp):\n try: return fp.read(2)\n except OSError: pass", module)
    with fs.open(f"{share({'f': bytes(9 << 20)}, reads=1)}/f") as file:
        assert module["load"](file) == bytes(2)
        file.seek(8 << 20)
        with pytest.raises(RuntimeError, match="used up"):
            module["load"](file)
