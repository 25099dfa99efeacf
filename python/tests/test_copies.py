"""However `get` is called, its copy is true, and is where the caller said."""

import os
import stat
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import fsspec
import pytest

from countdown import CountdownFileSystem

Share = Callable[..., str]


def tree(top: Path) -> dict[str, str | bool]:
    shared = (it for it in top.rglob("*") if ".countdown" not in it.parts)
    return {str(it.relative_to(top)): it.is_symlink() and os.readlink(it) for it in shared}


@pytest.fixture
def cap(share: Share, source: Path) -> str:
    (source / "shot/empty").mkdir(parents=True)
    (source / "shot/latest").symlink_to("v3")
    files = ["shot/v3/plate", "shot/e\u0301/o\u0308", "shot/notes", "deep/v1/a", "deep/v1/notes"]
    return share({path: path.encode() for path in files})


@pytest.mark.parametrize(
    ("folder", "end", "options"),
    [("shot", "/*", {}), ("shot", "/", {"maxdepth": 9}), ("deep", "/", {"maxdepth": 9})],
)
def test_a_pattern_or_a_depth_keeps_links_spellings_and_levels(
    cap: str,
    fs: CountdownFileSystem,
    source: Path,
    tmp_path: Path,
    folder: str,
    end: str,
    options: dict[str, Any],
) -> None:
    fs.get(f"{cap}/{folder}{end}", f"{tmp_path}/out/", recursive=True, **options)
    assert tree(tmp_path / "out") == tree(source / folder)


def test_each_source_goes_where_its_list_says(
    cap: str, fs: CountdownFileSystem, tmp_path: Path
) -> None:
    out = tmp_path / "out"
    fs.get([f"{cap}/shot", f"{cap}/shot/notes"], [f"{out}/shot", f"{out}/notes.txt"])
    assert sorted(tree(out)) == ["notes.txt", "shot"]
    with pytest.raises(ValueError, match="same name"):
        fs.get([f"{cap}/shot/notes", f"{cap}/deep/v1/notes"], f"{out}/")


def test_a_pipe_is_written_into_and_never_replaced(
    cap: str, fs: CountdownFileSystem, tmp_path: Path
) -> None:
    pipe = tmp_path / "notes"
    os.mkfifo(pipe)
    with open(os.open(pipe, os.O_RDONLY | os.O_NONBLOCK), "rb") as reader:
        fs.get(f"{cap}/shot/notes", pipe)
        assert reader.read() == b"shot/notes"
    with pytest.raises(FileExistsError):
        fs.get(f"{cap}/shot/", tmp_path, recursive=True)
    assert stat.S_ISFIFO(pipe.lstat().st_mode)


def test_a_pattern_writes_through_no_link_of_an_earlier_copy(
    share: Share, fs: CountdownFileSystem, tmp_path: Path
) -> None:
    copy = tmp_path / "copy"
    (copy / "v1").mkdir(parents=True)
    (copy / "work").symlink_to("v1")
    (copy / "was-a-loop").symlink_to("was-a-loop")
    names = ["v1/f", "work/f", "was-a-loop/f"]
    fs.get(f"{share({name: name.encode() for name in names})}/*/f", f"{copy}/")
    assert [(copy / name).read_text() for name in names] == names


def test_a_copy_with_a_looping_link_can_be_made_again(
    share: Share, fs: CountdownFileSystem, source: Path, tmp_path: Path
) -> None:
    (source / "loop").symlink_to("loop")
    cap, copy = share({"f": b"1"}), tmp_path / "copy"
    for _ in range(2):
        fs.get(f"{cap}/", f"{copy}/", recursive=True)
        assert tree(copy) == tree(source)
    with pytest.raises(OSError, match="symbolic links"):
        fs.get(f"{cap}/f", copy / "loop")
    assert tree(copy) == tree(source)


@pytest.mark.skipif(
    os.geteuid() != 0 or not os.path.exists("/dev/loop-control"),
    reason="needs root and loop devices",
)
def test_two_names_that_a_disk_takes_for_one_fail_the_copy(share: Share, tmp_path: Path) -> None:
    cap = share({"Grade": b"final", "grade": b"draft"})
    program = f"""
import sys, countdown
try:
    countdown.CountdownFileSystem().get("{cap}/", sys.argv[1], recursive=True)
except ValueError as error:
    print("one name" in str(error))
"""
    script = """truncate -s 32M image; mkfs.exfat image >&2; mkdir disk
    device=$(losetup --find --show image); trap 'umount disk; losetup --detach $device' EXIT
    mount.exfat-fuse $device disk >&2
    "$@" disk/; "$@" disk/; cat disk/Grade; "$@" plain/; cat plain/*"""
    command = ["unshare", "-m", "sh", "-ec", script, "sh", sys.executable, "-c", program]
    environment = os.environ | {"LC_ALL": "C", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    printed = subprocess.check_output(command, cwd=tmp_path, env=environment)
    assert printed == b"True\nTrue\nfinalfinaldraft"


@pytest.mark.parametrize("cache", ["blockcache", "filecache", "simplecache"])
def test_a_copy_through_a_caching_layer_is_true(
    cap: str, fs: CountdownFileSystem, source: Path, tmp_path: Path, cache: str
) -> None:
    layer = fsspec.filesystem(cache, fs=fs, cache_storage=str(tmp_path / "cache"))
    layer.get(f"{cap}/shot/", f"{tmp_path}/out/", recursive=True)
    assert tree(tmp_path / "out") == tree(source / "shot")


def test_a_link_out_of_the_capability_fails_the_copy_unless_its_target_is_there(
    cluster: Any, fs: CountdownFileSystem, source: Path, tmp_path: Path
) -> None:
    (source / "shot").mkdir()
    (source / "plate").write_text("plate")
    (source / "shot/next").symlink_to("not-rendered-yet")
    (source / "shot/plate").symlink_to("../plate")
    cluster.run("admin", "share", source, "--name", "linked-out")
    granted = cluster.run(
        "admin", "grant", "linked-out", "--to=agent-1", "--reads=99", "--path=shot"
    )
    arguments = (f"{granted[0]['id']}/", f"{tmp_path}/out/", True)
    with pytest.raises(FileNotFoundError, match="does not cover"):
        fs.get(*arguments)
    (tmp_path / "out/plate").write_text("plate")
    fs.get(*arguments)
    assert tree(tmp_path / "out") == tree(source)


def test_a_link_that_would_lead_elsewhere_in_the_copy_becomes_its_file(
    share: Share, fs: CountdownFileSystem, source: Path, tmp_path: Path
) -> None:
    links = {
        "edit/plates": "../shot/graded",
        "shot/graded/before": "../plates/f",
        "shot/latest": "plates/f",
    }
    for name, target in links.items():
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).symlink_to(target)
    cap = share({"shot/plates/f": b"raw", "shot/graded/f": b"graded"})
    copies = [
        ("edit/plates/", None, "before"),
        ("edit/plates/*", None, "before"),
        ("shot/", 1, "latest"),
    ]
    for number, (path, depth, link) in enumerate(copies):
        fs.get(f"{cap}/{path}", f"{tmp_path}/{number}/plates/", recursive=True, maxdepth=depth)
        assert (tmp_path / f"{number}/plates/{link}").read_bytes() == b"raw"


def test_a_link_out_of_the_capability_through_another_link_fails_the_copy(
    cluster: Any, fs: CountdownFileSystem, source: Path, tmp_path: Path
) -> None:
    (source / "shot/deep").mkdir(parents=True)
    (source / "library").mkdir()
    for name in ["eye", "skin"]:
        (source / "library" / name).write_text(name)
    (source / "shot/deep/textures").symlink_to("../../library")
    (source / "shot/skin").symlink_to("deep/textures/skin")
    cluster.run("admin", "share", source, "--name", "linked-twice")
    paths = ["--path", "shot", "library/eye"]
    granted = cluster.run("admin", "grant", "linked-twice", "--to=agent-1", "--reads=99", *paths)
    with pytest.raises(FileNotFoundError, match="does not cover"):
        fs.get(f"{granted[0]['id']}/", f"{tmp_path}/out/", recursive=True)


def test_a_name_that_exists_is_not_taken_for_a_pattern(share, fs, tmp_path):
    names = ["a 1/g", "a [1]/f", "take 2", "take [2]", "what?"]
    cap = share({name: name.encode() for name in names})
    paths, mapping = fs.find(cap), fs.get_mapper(cap)
    assert fs.cat(paths) == {f"{cap}/{name}": name.encode() for name in names}
    assert dict(mapping) == mapping.getitems(names) == {name: name.encode() for name in names}
    assert fs.expand_path(f"{cap}/a ???", recursive=True) == [f"{cap}/a [1]", f"{cap}/a [1]/f"]
    assert list(fs.cat(f"{cap}/a [1]/*")) == [f"{cap}/a [1]/f"]
    with pytest.raises(FileNotFoundError):
        fs.get([f"{cap}/a [1]/{name}" for name in "fg"], f"{tmp_path}/missing/")
    assert fs.cat(f"{cap}/take [0-9]") == {f"{cap}/take 2": b"take 2"}
    fs.get(paths, f"{tmp_path}/flat/")
    assert sorted(os.listdir(tmp_path / "flat")) == ["f", "g", *names[2:]]
    fs.get(f"{cap}/a [1]", f"{tmp_path}/folder", recursive=True)
    assert (tmp_path / "folder/f").read_text() == "a [1]/f"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a folder for another user")
def test_get_copies_into_a_folder_of_another_user(share, tmp_path):
    cap, folder = share({"d/f": b"1"}), tmp_path / "theirs"
    folder.mkdir()
    os.chown(folder, 1001, 1001)
    call = f"CountdownFileSystem().get('{cap}/d/', '{folder}', recursive=True)"
    program = [sys.executable, "-c", f"from countdown import *; {call}"]
    subprocess.run(["setpriv", "--bounding-set", "-fowner", *program], check=True)
    assert (folder / "f").read_bytes() == b"1"


def test_a_file_is_on_disk_before_it_gets_its_name(
    cap: str, fs: CountdownFileSystem, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    copy, synced = tmp_path / "copy", []
    monkeypatch.setattr(
        os, "fsync", lambda it: synced.append((os.fstat(it).st_size, copy.exists()))
    )
    fs.get(f"{cap}/shot/notes", str(copy))
    assert synced == [(len(b"shot/notes"), False)]


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o664])
def test_a_file_that_is_replaced_keeps_its_readers(
    fs: CountdownFileSystem, share: Share, tmp_path: Path, mode: int
) -> None:
    target = tmp_path / "bid"
    target.touch()
    target.chmod(mode)
    fs.get(f"{share({'bid': b'secret'})}/bid", str(target))
    assert (target.read_bytes(), stat.S_IMODE(target.stat().st_mode)) == (b"secret", mode)


def test_a_descriptor_gets_the_bytes_even_if_it_is_a_file(
    fs: CountdownFileSystem, share: Share, tmp_path: Path
) -> None:
    with (tmp_path / "log").open("wb", buffering=0) as log:
        log.write(b"before ")
        (tmp_path / "stdout").symlink_to(f"/dev/fd/{log.fileno()}")
        fs.get(f"{share({'notes': b'notes'})}/notes", str(tmp_path / "stdout"))
        log.write(b" after")
    assert (tmp_path / "log").read_bytes() == b"before notes after"


def test_a_descriptor_that_is_no_stream_has_only_the_last_file(
    fs: CountdownFileSystem, share: Share, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    cap = share({"first": b"first", "last": b"last"})
    with open(os.memfd_create("plate"), "rb") as memory, (tmp_path / "log").open("a+b") as log:
        for name in "first", "last":
            for descriptor in memory.fileno(), log.fileno(), 1:
                fs.get_file(f"{cap}/{name}", f"/dev/fd/{descriptor}")
        assert memory.read() == b"last"
    assert (tmp_path / "log").read_text() == capfd.readouterr().out == "firstlast"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_file_that_root_replaces_keeps_its_owner(
    fs: CountdownFileSystem, share: Share, tmp_path: Path
) -> None:
    target = tmp_path / "bid"
    target.touch(0o600)
    os.chown(target, 1001, 1001)
    fs.get(f"{share({'bid': b'secret'})}/bid", str(target))
    assert (target.read_bytes(), target.stat().st_uid) == (b"secret", 1001)
