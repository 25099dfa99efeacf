"""A refusal never looks like a missing file, a short read or the end of a file."""

import errno
import os
import resource
import shutil
import signal

import pytest

from countdown import (
    CorruptError,
    CountdownFileSystem,
    DeniedError,
    ExhaustedError,
    ReplacedError,
    UnavailableError,
    _http,
)

MIB = 1 << 20


def test_a_count_of_one_survives_a_typo_and_is_not_taken_for_absence(cluster, share, fs):
    cap = share({"a/one": b"1", "a/two": b"2"}, reads=1)
    assert not fs.exists(f"{cap}/a/typo")
    assert fs.cat(f"{cap}/a/one") == b"1"
    for ask in [fs.cat, fs.exists, fs.isfile, fs.isdir, fs.find, fs.glob]:
        with pytest.raises(ExhaustedError):
            ask(f"{cap}/a/two")
    with pytest.raises(PermissionError):
        fs.glob(f"{cap}/**")
    assert isinstance(fs.cat_ranges([f"{cap}/a/two"], 0, 1, on_error="return")[0], ExhaustedError)


def test_a_refusal_deep_in_a_walk_does_not_shorten_it(share, fs):
    cap = share({"a/b/c/f": b""}, reads=2)
    with pytest.raises(ExhaustedError):
        fs.find(cap)


def test_after_a_top_up_the_same_file_carries_on(cluster, share, fs, tmp_path):
    content = os.urandom(4 * MIB)
    cap = share({"f": content}, reads=2)
    with fs.open(f"{cap}/f") as file:
        assert file.read(10) == content[:10]
        for read in [file.read, lambda: file.readinto(bytearray(4 * MIB))]:
            with pytest.raises(ExhaustedError):
                read()
        with pytest.raises(ExhaustedError):
            fs.get(f"{cap}/f", tmp_path / "copy/f")
        assert os.listdir(tmp_path / "copy") == []
        cluster.run("admin", "top-up", cap, "--reads", 2)
        assert cluster.eventually(file.read, ExhaustedError) == content[10:]


def test_a_revocation_mid_read_is_raised(cluster, share, fs):
    cap = share({"f": bytes(100 * MIB)})
    with fs.open(f"{cap}/f") as file:
        file.read(5 * MIB)
        cluster.run("admin", "revoke", cap)
        with pytest.raises(DeniedError, match="revoked"):
            file.read()
    fs.close()
    with pytest.raises(DeniedError, match="revoked"):
        fs.exists(f"{cap}/f")


def test_another_devices_capability_is_denied(cluster, share):
    with pytest.raises(DeniedError):
        CountdownFileSystem(home=cluster.home("agent-2")).ls(share({}))


def test_a_sleeping_peer_is_a_connection_error_until_it_wakes(cluster, share, fs):
    path = f"{share({'f': b'x'}, owner='peer-1')}/f"
    cluster.pause("peer-1")
    try:
        with pytest.raises(UnavailableError):
            fs.exists(path)
    finally:
        os.kill(cluster.pid("peer-1"), signal.SIGCONT)
    assert cluster.eventually(lambda: fs.cat(path), ConnectionError) == b"x"


def test_a_file_that_changed_at_its_only_peer_is_corrupt(share, fs, source):
    cap = share({"f": b"right"})
    (source / "f").write_bytes(b"wrong")
    with pytest.raises(CorruptError):
        fs.cat(f"{cap}/f")


def test_a_file_that_a_newer_version_replaced_says_so(cluster, share, fs, source):
    cap = share({"f": b"first"})
    (source / "f").write_bytes(b"second")
    cluster.run("admin", "share", source, "--name", cluster.run("admin", "show", cap)["share"])
    with pytest.raises(ReplacedError, match="newer version"):
        fs.cat(f"{cap}/f")


@pytest.mark.parametrize("path", ["{}/../x", "{}/a/../f", "{}/f\0", "/f", "--help/f", "no id/f"])
def test_bad_paths_are_value_errors(share, fs, path):
    with pytest.raises(ValueError):
        fs.exists(path.format(share({"f": b"x"})))


def test_a_missing_program_is_not_a_missing_file(tmp_path):
    with pytest.raises(OSError, match="COUNTDOWN_BINARY") as raised:
        CountdownFileSystem(binary=tmp_path / "absent")
    assert not isinstance(raised.value, FileNotFoundError)


def test_a_program_that_vanishes_is_not_a_missing_file(cluster, share, tmp_path):
    (tmp_path / "program").symlink_to(os.path.abspath(shutil.which(cluster.binary)))
    fs = CountdownFileSystem(binary=tmp_path / "program")
    (tmp_path / "program").unlink()
    with pytest.raises(OSError, match="cannot run"):
        fs.exists(f"{share({'f': b'x'})}/f")


def test_a_file_that_is_away_is_a_connection_error_until_it_is_back(share, fs, source, tmp_path):
    path = f"{share({'f': b'x'})}/f"
    (source / "f").rename(tmp_path / "aside")
    with pytest.raises(UnavailableError):
        fs.cat(path)
    (tmp_path / "aside").rename(source / "f")
    assert fs.cat(path) == b"x"


def test_a_fault_of_this_machine_keeps_its_own_errno(share, fs):
    path = f"{share({'f': bytes(MIB)})}/f"
    with open("/dev/full", "wb", buffering=0) as full, pytest.raises(OSError) as raised:
        fs.get_file(path, outfile=full)
    assert raised.value.errno == errno.ENOSPC

    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    # The open file takes the only idle connection, so the next read needs a new one.
    fs.close()
    with fs.open(path), pytest.raises(OSError) as raised:
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            fs.cat_file(path)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert raised.value.errno == errno.EMFILE


def test_a_bound_that_is_no_integer_is_refused_and_an_error_is_never_data(share, fs):
    path = f"{share({'f': b'0123456789'})}/f"
    with pytest.raises(TypeError):
        fs.cat_file(path, 0, 1e6)
    with pytest.raises(TypeError):
        fs.cat_ranges([path], [0], [1e6])
    assert [fs.cat_file(path, *bounds) for bounds in [(8, 99), (10, 99), (50,)]] == [
        b"89",
        b"",
        b"",
    ]


@pytest.mark.parametrize("options", [{}, {"cache_type": "readahead"}])
def test_a_folder_does_not_open_as_an_empty_file(share, fs, options):
    with pytest.raises(IsADirectoryError):
        fs.open(f"{share({'a/f': b'x'})}/a", **options)


def test_an_interrupted_read_keeps_its_position(share, fs, monkeypatch):
    content = os.urandom(4 * MIB)
    with fs.open(f"{share({'f': content})}/f") as file:

        def interrupt(*_):
            raise KeyboardInterrupt

        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(_http.Connection, "get", interrupt)
            file.read()
        assert file.read() == content
