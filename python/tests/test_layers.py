"""fsspec's caching layers give each path's own bytes, whatever else happens in their folder."""

import os
import pickle
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import pytest
from test_every_way import before_request

from countdown import ExhaustedError

MIB = 1 << 20
KINDS = ["blockcache", "filecache", "simplecache"]
every_kind = pytest.mark.parametrize("kind", KINDS)


@pytest.fixture
def over(tmp_path):
    """Makes a layer as a new process would. Those with one `folder` share their cache."""

    def over(below, kind, folder="cache", **options):
        options |= {"cache_storage": str(tmp_path / folder), "skip_instance_cache": True}
        return fsspec.filesystem(kind, fs=below, **options)

    return over


@every_kind
def test_a_range_is_only_that_range(share, fs, over, kind):
    content = b"0123456789"
    path, layer = f"{share({'f': content})}/f", over(fs, kind)
    for start, end in [(2, 5), (-3, None), (None, -8), (5, 2), (8, 99)]:
        wanted = content[start:end]
        assert layer.cat(path, start=start, end=end) == wanted
        assert layer.cat([path], start=start, end=end) == {path: wanted}
        assert layer.cat_file(path, start, end) == wanted
        assert layer.cat_ranges([path], [start], [end]) == [wanted]
    assert layer.tail(path, 2) == b"89"


@every_kind
def test_ranges_raise_a_refusal_by_default(share, fs, over, kind):
    cap = share({"f": b"1", "g": b"2"}, reads=1)
    fs.cat_file(f"{cap}/g")
    with pytest.raises(RuntimeError) as raised:
        over(fs, kind).cat_ranges([f"{cap}/f"], 0, 1)
    assert isinstance(raised.value.__cause__, ExhaustedError)


@every_kind
def test_files_of_one_name_keep_their_own_bytes(share, fs, over, kind):
    cap = share({f"{it}/f": it.encode() for it in "ab"})
    first, second = (over(fs, kind, same_names=True) for _ in "12")
    for layer, folder in [(first, "a"), (first, "b"), (first, "a"), (second, "b"), (first, "a")]:
        assert layer.cat_file(f"{cap}/{folder}/f") == folder.encode()
    assert first.cat(f"{cap}/*/f") == {f"{cap}/{it}/f": it.encode() for it in "ab"}


@pytest.mark.parametrize("kind", KINDS[1:])
def test_same_names_keeps_the_name_unless_two_files_need_it(share, tmp_path, kind):
    url = f"{kind}::countdown://{share({f'{it}/f': it.encode() for it in 'ab'})}"
    options = {kind: {"cache_storage": str(tmp_path / "cache"), "same_names": True}}
    for folder in "aba":
        assert fsspec.open_local(f"{url}/{folder}/f", **options) == str(tmp_path / "cache/f")
        assert (tmp_path / "cache/f").read_text() == folder
    with pytest.raises(ValueError, match="one name"):
        fsspec.open_local(f"{url}/*/f", **options)


@every_kind
@pytest.mark.parametrize("same_names", [False, True])
def test_what_is_cached_is_not_fetched_again(cluster, share, fs, over, kind, same_names):
    content = os.urandom(5 * MIB)
    path = f"{share({'f': content}, reads=8)}/f"
    for check_files in (False, True, False):
        assert over(fs, kind, same_names=same_names, check_files=check_files).cat(path) == content
        fs.close()


@every_kind
@pytest.mark.parametrize("same_names", [False, True])
def test_threads_share_a_layer(share, fs, over, kind, same_names):
    files = {f"{it % 2}/{it // 2}": os.urandom(999) for it in range(100)}
    cap, layer = share(files), over(fs, kind, same_names=same_names)
    names, usual = [name for name in files for _ in range(4)], sys.getswitchinterval()
    sys.setswitchinterval(1e-5)
    try:
        with ThreadPoolExecutor(16) as pool:
            got = list(pool.map(lambda name: layer.cat_file(f"{cap}/{name}"), names))
    finally:
        sys.setswitchinterval(usual)
    assert got == [files[name] for name in names]


@pytest.mark.parametrize("reader", [0, 2])
def test_workers_that_check_files_see_a_version_that_was_taken_back(
    cluster, source, fs, over, reader
):
    def publish(content):
        (source / "f").write_bytes(content)
        (source / "other").touch()
        cluster.run("admin", "share", source, "--name", f"back{reader}")

    def has_arrived():
        assert fs.size(f"{cap}/f") == (source / "f").stat().st_size

    publish(b"good")
    cap = cluster.run("admin", "grant", f"back{reader}", "--to=agent-1", "--reads=99", "--follow")
    cap, workers = cap[0]["id"], [over(fs, "filecache", check_files=True) for _ in "12"]
    workers[0].cat(f"{cap}/f")
    publish(b"bad")
    cluster.eventually(has_arrived, AssertionError)
    assert workers[1].cat(f"{cap}/f") == b"bad"
    if reader:
        workers[0].cat(f"{cap}/other")
        workers.append(over(fs, "filecache", check_files=True))
    publish(b"good")
    cluster.eventually(has_arrived, AssertionError)
    assert workers[reader].cat(f"{cap}/f") == b"good"


@pytest.mark.parametrize("upper", KINDS)
@pytest.mark.parametrize("lower", KINDS)
def test_two_layers_work_as_none_does(share, source, fs, over, upper, lower):
    (source / "latest").symlink_to("d")
    cap = share({"d/f": b"123"})
    layers = over(over(fs, lower), upper, "upper")
    for call in (
        lambda it: it.find(cap),
        lambda it: it.find(cap, withdirs=True),
        lambda it: it.glob(f"{cap}/**"),
        lambda it: list(it.walk(cap)),
        lambda it: it.du(cap),
        lambda it: it.info(f"{cap}/latest"),
        lambda it: it.cat(f"{cap}/d/*", start=1),
    ):
        assert call(layers) == call(fs)
    with pytest.raises(OSError, match="read-only"):
        layers.mkdir(f"{cap}/new")


@every_kind
def test_a_layer_and_its_class_can_be_pickled(share, fs, over, kind):
    path, layer = f"{share({'f': b'1'})}/f", over(fs, kind)
    assert pickle.loads(pickle.dumps(type(layer))) is type(layer)
    assert pickle.loads(pickle.dumps(layer)).cat(path) == b"1"


@every_kind
@pytest.mark.parametrize("same_names", [False, True])
def test_a_cache_that_is_deleted_at_any_step_hides_no_file(
    share, fs, over, tmp_path, kind, same_names
):
    content, reached, step = os.urandom(2 * MIB), True, 0
    path = f"{share({'f': content})}/f"
    while reached:
        layer = over(fs, kind, str(step), same_names=same_names)
        with before_request(step, lambda at=tmp_path / str(step): shutil.rmtree(at)) as reached:
            try:
                assert layer.cat([path], on_error="omit") == {path: content}
            except OSError as error:
                assert "try again" in str(error)
        assert layer.cat(path) == content
        step += 1


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("harm", [Path.unlink, lambda it: it.write_bytes(b""), lambda _: None])
def test_blocks_that_are_gone_or_were_never_fetched_are_not_zeros(
    share, fs, over, tmp_path, kind, harm
):
    content = os.urandom(3 * MIB)
    path = f"{share({'f': content})}/f"
    assert over(fs, "blockcache").cat_file(path, 0, 9) == content[:9]
    for name in (tmp_path / "cache").iterdir():
        if name.name != "cache":
            harm(name)
    is_whole = over(fs, kind).cat_file(path) == content
    assert is_whole


def test_blocks_can_be_dropped_by_path_and_by_age(share, fs, over, tmp_path):
    cap, layer = share({"f": b"1", "g": b"2", "h": b"3"}), over(fs, "blockcache")
    layer.cat(f"{cap}/*")
    layer.pop_from_cache(f"{cap}/f")
    old, new = (tmp_path / "cache").iterdir()
    os.utime(old, (0, 0))
    layer.clear_expired_cache()
    assert list((tmp_path / "cache").iterdir()) == [new]
