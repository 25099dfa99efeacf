"""`put` delivers what fsspec's local filesystem would copy, at the same paths, or raises."""

import itertools
from pathlib import Path
from typing import Any

import pytest
from fsspec.implementations.local import LocalFileSystem
from fsspec.tests.abstract.common import GLOB_EDGE_CASES_TESTS

from countdown import CountdownFileSystem

# The tree of fsspec's own cases for patterns, and a hidden file.
FILES = ["file1", "file2", ".hidden"] + [
    f"subdir{number}/{name}"
    for number in (0, 1)
    for name in ("subfile1", "subfile2", "nesteddir/nestedfile")
]
PATTERNS = [case[:2] for case in GLOB_EDGE_CASES_TESTS["argvalues"] if case[2] is None]
# fsspec drops the folders that all matches have in common, so its paths depend on what else exists.
KEEP_THEIR_FOLDERS = ["**/subdir0", "*1/subfile1", "subdir[1-2]"]
SOURCES = [
    *PATTERNS,
    *((folder, True) for folder in ("subdir0", "subdir0/", "subdir0/*", "*/nesteddir")),
    *((file, False) for file in ("file1", "~/file1", "*1/subfile1", ["file1", "subdir0/sub*"])),
]


@pytest.fixture(autouse=True)
def local(tmp_path: Path, fs: CountdownFileSystem, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in FILES:
        (tmp_path / "local" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "local" / name).write_text(name)
    monkeypatch.chdir(tmp_path / "local")
    monkeypatch.setenv("HOME", str(tmp_path / "local"))


def files_in(top: Path) -> dict[str, str]:
    return {str(it.relative_to(top)): it.read_text() for it in top.rglob("*") if it.is_file()}


def test_each_source_goes_where_the_local_filesystem_puts_it(
    fs: CountdownFileSystem, writer: str, source: Path, tmp_path: Path
) -> None:
    for number, ((lpath, recursive), slash) in enumerate(itertools.product(SOURCES, ["", "/"])):
        target = f"{number}/target{slash}"
        LocalFileSystem(auto_mkdir=True).put(lpath, f"{tmp_path}/{target}", recursive)
        if wanted := files_in(tmp_path / str(number)):
            fs.put(lpath, f"{writer}/{target}", recursive)
        else:
            with pytest.raises(FileNotFoundError):
                fs.put(lpath, f"{writer}/{target}", recursive)
        if lpath in KEEP_THEIR_FOLDERS:
            wanted = {f"target/{name}": name for name in wanted.values()}
        assert files_in(source / str(number)) == wanted, (lpath, recursive, slash)


def test_a_put_keeps_modes_and_empty_folders(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    Path("subdir0/subfile1").chmod(0o755)
    Path("subdir0/empty").mkdir()
    fs.put("subdir0/", f"{writer}/out/", recursive=True)
    assert (source / "out/subfile1").stat().st_mode & 0o100
    assert (source / "out/empty").is_dir()


@pytest.mark.parametrize("lpath", [["file1", "file2"], "file*"])
def test_several_sources_are_one_delivery(
    fs: CountdownFileSystem, writer: str, source: Path, lpath: Any
) -> None:
    (source / "out/file2").mkdir(parents=True)
    with pytest.raises(ValueError, match="nothing was published"):
        fs.put(lpath, f"{writer}/out/")
    assert not (source / "out/file1").exists()


def test_an_open_file_is_put_only_if_its_own_writer_names_it(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with open("subdir0/open", "wb", buffering=0) as file:
        file.write(b"flushed")
        with pytest.raises(ValueError, match="still being written"):
            fs.put("subdir0/", f"{writer}/out/", recursive=True)
        fs.put(file.name, f"{writer}/out/alone")
        fs.put([file.name, "file1"], f"{writer}/out/")
    assert files_in(source / "out") == {"alone": "flushed", "open": "flushed", "file1": "file1"}


def test_a_slash_names_a_folder_in_every_call(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    fs.put_file("file1", f"{writer}/out/")
    fs.put(["file2", ".hidden"], [f"{writer}/out/"] * 2)
    for write in fs.pipe, fs.pipe_file:
        with pytest.raises(IsADirectoryError):
            write(f"{writer}/out/deeper/", b"nameless")
    assert files_in(source / "out") == {name: name for name in FILES[:3]}


@pytest.mark.parametrize(
    ("call", "lpath", "error"),
    [
        ("put_file", "subdir0", IsADirectoryError),
        ("put", ["subdir0/nesteddir", "subdir1/nesteddir"], ValueError),
        ("put", ["file1", "missing"], FileNotFoundError),
        ("put", "", FileNotFoundError),
    ],
)
def test_a_call_in_doubt_delivers_nothing(
    fs: CountdownFileSystem, writer: str, source: Path, call: str, lpath: Any, error: type
) -> None:
    with pytest.raises(error):
        getattr(fs, call)(lpath, f"{writer}/out/", **({"recursive": True} if call == "put" else {}))
    assert not (source / "out").exists()


def test_a_folder_that_exists_is_no_part_of_a_pattern(
    fs: CountdownFileSystem, writer: str, source: Path, tmp_path: Path
) -> None:
    for name in "take [2]/meant.exr", "take 2/other.exr":
        (tmp_path / name).parent.mkdir()
        (tmp_path / name).write_text(name)
    fs.put(f"{tmp_path}/take [2]/*.exr", f"{writer}/out/")
    assert [path.name for path in (source / "out").iterdir()] == ["meant.exr"]
