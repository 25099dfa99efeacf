"""What the filesystem returns, and what that costs."""

import errno
import io
import os
import random
import subprocess
import threading
import zipfile

import fsspec
import pytest

MIB = 1 << 20


def noise(size):
    return random.Random(size).randbytes(size)


def test_a_url_opens_with_no_registration(share, fs):
    cap = share({"notes/a.txt": b"one\ntwo\n"})
    with fsspec.open(f"countdown://{cap[:12]}/notes/a.txt", "rt") as file:
        assert list(file) == ["one\n", "two\n"]


def test_listings_describe_files_and_folders(share, fs):
    cap = share({"a/p.1.exr": b"1", "a/p.2.exr": b"22", "a/b/c": b""})
    assert fs.ls(f"{cap}/a", detail=False) == [f"{cap}/a/{n}" for n in ["b", "p.1.exr", "p.2.exr"]]
    assert fs.glob(f"countdown://{cap}/*/p.*.exr") == [f"{cap}/a/p.1.exr", f"{cap}/a/p.2.exr"]
    folder = {key: value for key, value in fs.info(f"{cap}/a/").items() if "mtime" not in key}
    assert folder == {"name": f"{cap}/a", "type": "directory", "size": 0}
    assert fs.ls(f"{cap}/a/p.2.exr") == [fs.info(f"{cap}/a/p.2.exr")]
    assert fs.ukey(f"{cap}/a/b/c").startswith("af1349b9f5f9a1a6"), "the BLAKE3 of nothing"
    assert fs.du(cap) == 3
    assert not fs.exists(f"{cap}/a/p.3.exr")
    assert fs.glob(f"{cap}/missing/*") == []
    with pytest.raises(IsADirectoryError):
        fs.open(f"{cap}/a")


@pytest.mark.parametrize("size", [0, 1, MIB - 1, MIB, MIB + 1, 3 * MIB + 7])
def test_ranges_and_seeks_match_a_local_file(share, fs, size):
    content = noise(size)
    path = f"{share({'f': content})}/f"
    bounds = [None, 0, 1, -1, MIB, size, size + 5, -size - 5]
    starts, ends = zip(*[(start, end) for start in bounds for end in bounds], strict=True)
    wanted = [content[start:end] for start, end in zip(starts, ends, strict=True)]
    assert fs.cat_ranges([path] * len(wanted), list(starts), list(ends)) == wanted

    draw, local = random.Random(1), io.BytesIO(content)
    with fs.open(path) as file:
        assert file.seek(0, os.SEEK_END) == file.size == size
        for _ in range(100):
            position, length = draw.randrange(size + 9), draw.choice([0, 1, 5000, 2 * MIB, -1])
            assert file.seek(position) == local.seek(position)
            assert file.read(length) == local.read(length)
            assert file.readline() == local.readline()
            ours, theirs = bytearray(70_000), bytearray(70_000)
            assert (file.readinto(ours), ours) == (local.readinto(theirs), theirs)


def test_libraries_and_fsspec_caches_read_through_it(share, fs, tmp_path):
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as writer:
        writer.writestr("inner", noise(2 * MIB))
    url = f"countdown://{share({'a.zip': archive.getvalue()})}/a.zip"
    with fsspec.open(f"zip://inner::{url}") as file:
        assert file.read() == noise(2 * MIB)
    for cache in ["simplecache", "blockcache"]:
        options = {cache: {"cache_storage": str(tmp_path / cache)}}
        with fsspec.open(f"{cache}::{url}", **options) as file:
            assert file.read() == archive.getvalue()


def test_small_reads_cost_a_unit_a_mib_and_a_probe_reads_nothing_ahead(cluster, share, fs):
    content = noise(20 * MIB + 1)
    cap = share({"movie": content, "probed": content})
    with fs.open(f"{cap}/movie") as file:
        assert b"".join(iter(lambda: file.read(1000), b"")) == content
    assert cluster.served(cap) == 21
    with fs.open(f"{cap}/probed") as file:
        for position in [0, 10 * MIB - 8, 15 * MIB]:
            file.seek(position)
            assert file.read(8) == content[position : position + 8]
    assert cluster.served(cap) == 24


def test_a_folder_of_small_files_costs_a_unit_each_and_its_listing(cluster, share, fs, tmp_path):
    cap = share({f"a/{number}": b"x" for number in range(30)})
    fs.get(f"{cap}/a", tmp_path / "copy", recursive=True)
    assert len(os.listdir(tmp_path / "copy")) == 30
    assert cluster.served(cap) == 31


def test_one_of_100_000_frames_is_read_without_listing_the_rest(cluster, share, fs, source):
    for frame in range(100_000):
        (source / f"p.{frame:06}.exr").touch()
    cap = share({"p.050000.exr": b"frame"})
    assert fs.cat(f"{cap}/p.050000.exr") == b"frame"
    assert cluster.served(cap) == 1
    assert len(fs.ls(cap)) == 100_000
    assert cluster.served(cap) <= 8


def test_either_unicode_spelling_is_found(share, fs):
    cap = share({"cafe\u0301/e\u0301.txt": b"x"})
    for letter in ["\u00e9", "e\u0301"]:
        assert fs.cat(f"{cap}/caf{letter}/{letter}.txt") == b"x"
        assert fs.glob(f"{cap}/*/{letter}.*") == [f"{cap}/caf\u00e9/\u00e9.txt"]


@pytest.mark.parametrize("name", ["esc\x1b[2J\nname", "100%41 #?list", " spaces "])
def test_awkward_names_are_exact_in_results_and_escaped_in_errors(share, fs, name):
    cap = share({name: b"x"})
    assert fs.ls(cap, detail=False) == [f"{cap}/{name}"]
    assert fs.cat_file(f"{cap}/{name}") == b"x"
    with pytest.raises(FileNotFoundError) as raised:
        fs.info(f"{cap}/{name}2")
    assert str(raised.value).isprintable()


def test_links_lead_out_of_neither_the_share_nor_the_destination(share, fs, source, tmp_path):
    outside, destination = tmp_path / "outside", tmp_path / "destination"
    outside.mkdir()
    destination.mkdir()
    (source / "link").symlink_to(outside)
    (destination / "a").symlink_to(outside)
    cap = share({"a/f": b"x"})
    assert not fs.exists(f"{cap}/link")
    with pytest.raises(ValueError, match="out of the destination"):
        fs.get(f"{cap}/", str(destination), recursive=True)
    assert os.listdir(outside) == []


def test_a_full_disk_is_an_error_and_stops_the_spending(cluster, share, fs):
    cap = share({"f": noise(60 * MIB)})
    with open("/dev/full", "wb", buffering=0) as full, pytest.raises(OSError) as raised:
        fs.get_file(f"{cap}/f", full)
    assert raised.value.errno == errno.ENOSPC
    assert cluster.served(cap) < 30


def test_nothing_can_be_written(share, fs):
    path = f"{share({'f': b'x'})}/f"
    for write in [lambda path: fs.open(path, "wb"), fs.mkdir, fs.rm, fs.touch]:
        with pytest.raises(OSError) as raised:
            write(path)
        assert raised.value.errno == errno.EROFS


def test_links_times_and_spellings_arrive(share, fs, source, tmp_path):
    (source / "shot").mkdir()
    (source / "shot/latest").symlink_to("v3")
    (source / "shot/held").symlink_to("latest/e\u0301")
    (source / "shot/common").symlink_to("../run.sh")
    (source / "run.sh").touch(0o755)
    cap = share({"shot/v3/e\u0301": b"hero", "run.sh": b"true", "o\u0308/a": b""})
    assert fs.cat_file(f"{cap}/shot/held") == b"hero"
    assert fs.glob(f"{cap}/shot/latest/*") == [f"{cap}/shot/latest/\u00e9"]
    assert fs.ls(f"{cap}/shot")[2]["destination"] == "v3"
    assert fs.isdir(f"{cap}/shot/latest")
    modified = fs.modified(f"{cap}/run.sh").timestamp()
    assert modified == pytest.approx((source / "run.sh").stat().st_mtime, abs=1e-3)

    fs.get(cap, tmp_path / "all", recursive=True)
    compare = [
        "rsync",
        "-nirltEc",
        "--delete",
        "--exclude=/.countdown",
        f"{source}/",
        tmp_path / "all",
    ]
    assert subprocess.run(compare, check=True, stdout=subprocess.PIPE).stdout == b""
    fs.get(f"{cap}/shot", tmp_path / "shot", recursive=True)
    assert not (tmp_path / "shot/common").is_symlink(), "it would lead out"
    assert (tmp_path / "shot/common").read_bytes() == b"true"


def test_the_top_folder_has_its_time(share, fs, source):
    (source / "f").touch()
    os.utime(source, (9, 9))
    assert fs.modified(share({})).timestamp() == 9


def test_cat_reads_a_list_side_by_side_and_keeps_its_order(cluster, share, fs, monkeypatch):
    cap = share({name: name.encode() for name in "abcd"})
    together, cat_file = threading.Barrier(4, timeout=60), type(fs).cat_file

    def with_the_others(self, path):
        together.wait()
        return cat_file(self, path)

    monkeypatch.setattr(type(fs), "cat_file", with_the_others)
    assert b"".join(fs.cat([f"{cap}/{name}" for name in "abcd"]).values()) == b"abcd"
    assert cluster.served(cap) == 4
