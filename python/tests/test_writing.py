"""Delivering files under a write capability."""

import gc
import itertools
from pathlib import Path

import fsspec
import pytest
from conftest import Cluster

import countdown
from countdown import CountdownFileSystem

_NUMBERS = itertools.count()


@pytest.fixture
def name(cluster: Cluster, source: Path) -> str:
    """A share of `source` that `admin` receives."""
    name = f"received-{next(_NUMBERS)}"
    (source / "plate").write_bytes(b"plate")
    cluster.run("admin", "share", source, "--name", name)
    cluster.run("admin", "receive", name)
    return name


def grant(cluster: Cluster, name: str, *options: object) -> str:
    return cluster.run("admin", "grant", name, "--to", "agent-1", *options)[0]["id"]


def published(cluster: Cluster, fs: CountdownFileSystem, name: str) -> dict[str, bytes]:
    cap = grant(cluster, name, "--reads", 100)
    return {path.partition("/")[2]: fs.cat_file(path) for path in fs.find(cap)}


def test_files_are_published_when_the_call_returns(
    cluster: Cluster, fs: CountdownFileSystem, name: str, tmp_path: Path
) -> None:
    cap, local = grant(cluster, name, "--writes", 100), tmp_path / "local"
    (local / "deep").mkdir(parents=True)
    (local / "a.exr").write_bytes(b"a")
    (local / "deep/b.exr").write_bytes(b"b")
    fs.put(local, f"{cap}/named", recursive=True)
    fs.put(local / "deep", f"{cap}/into/", recursive=True)
    fs.put(f"{local}/*.exr", f"countdown://{cap}/matched")
    cluster.run("admin", "mirror", "add", name, "--to", "peer-1")
    fs.put(local / "a.exr", f"{cap}/--renamed", wait=True)
    fs.pipe_file(f"{cap}/piped", b"p")
    with fsspec.open(f"countdown://{cap}/new/notes.txt", "w") as text:
        text.write("hello")
    with fs.open(f"{cap}/patched", "wb") as file:
        file.write(b"?ody")
        file.seek(0)
        file.write(b"b")
    assert published(cluster, fs, name) == {
        "plate": b"plate",
        "named/a.exr": b"a",
        "named/deep/b.exr": b"b",
        "into/deep/b.exr": b"b",
        "matched/a.exr": b"a",
        "--renamed": b"a",
        "piped": b"p",
        "new/notes.txt": b"hello",
        "patched": b"body",
    }


def test_an_unfinished_file_is_never_delivered(
    cluster: Cluster, fs: CountdownFileSystem, name: str
) -> None:
    cap = grant(cluster, name, "--writes", 100)
    for mode, half in [("wb", b"half"), ("w", "half")]:
        with pytest.raises(KeyError), fsspec.open(f"countdown://{cap}/failed", mode) as file:
            file.write(half)
            raise KeyError
    with fs.open(f"{cap}/undone", "wb", autocommit=False) as undone:
        undone.write(b"whole")
    undone.discard()
    with pytest.warns(UserWarning, match="never closed"):
        fs.open(f"{cap}/dropped", "wb").write(b"half")
        gc.collect()
    with fs.open(f"{cap}/done", "wb", autocommit=False) as done:
        done.write(b"whole")
    done.commit()
    assert published(cluster, fs, name) == {"plate": b"plate", "done": b"whole"}


def test_each_refusal_has_its_exception(
    cluster: Cluster, fs: CountdownFileSystem, name: str, source: Path
) -> None:
    cap = grant(cluster, name, "--writes", 5, "--overwrite", "--path", "plate")
    with pytest.raises(ValueError, match="is taken"):
        fs.pipe_file(f"{cap}/plate", b"new")
    with pytest.raises(countdown.DeniedError, match="outside"):
        fs.pipe_file(f"{cap}/other", b"new")
    with pytest.raises(countdown.DeniedError, match="only writes"):
        fs.cat_file(f"{cap}/plate")
    with countdown.delegate(cap, "agent-1", writes=2) as lent:
        fs.pipe_file(f"{lent}/plate", b"new", replace=True)
        with pytest.raises(countdown.ExhaustedError):
            fs.pipe_file(f"{lent}/plate", b"newer")
    assert (source / "plate").read_bytes() == b"new"


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip", None])
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_a_compressed_or_text_file_is_delivered_by_a_clean_close_alone(
    cluster: Cluster, fs: CountdownFileSystem, name: str, compression: str | None, mode: str
) -> None:
    cap, data = grant(cluster, name, "--writes", 100), b"text" if mode == "wb" else "text"
    with fs.open(f"{cap}/whole", mode, compression=compression) as file:
        file.write(data)
    with pytest.raises(KeyError), fs.open(f"{cap}/failed", mode, compression=compression) as file:
        file.write(data)
        raise KeyError
    with pytest.warns(UserWarning, match="never closed"):
        fs.open(f"{cap}/dropped", mode, compression=compression).write(data)
        gc.collect()
    assert sorted(published(cluster, fs, name)) == ["plate", "whole"]
    with fs.open(f"{grant(cluster, name, '--reads', 9)}/whole", compression=compression) as file:
        assert file.read() == b"text"


def test_no_file_of_a_put_replaces_another_unasked(
    cluster: Cluster, fs: CountdownFileSystem, name: str, tmp_path: Path
) -> None:
    cap, local = grant(cluster, name, "--writes", 100), tmp_path / "local"
    for eye in ("left", "right"):
        (local / eye).mkdir(parents=True)
        (local / eye / "f").write_text(eye)
    fs.put(f"{local}/*/f", f"{cap}/eyes")
    fs.put(f"{local}/**", f"{cap}/all", recursive=True)
    with pytest.raises(ValueError, match="two sources"):
        fs.put([local / "left/f", local / "right/f"], f"{cap}/flat/")
    with pytest.raises(ValueError, match="mode"):
        fs.pipe_file(f"{cap}/eyes/left/f", b"new", mode="create")
    with pytest.raises(ValueError, match="mode"):
        fs.put_file(local / "right/f", f"{cap}/eyes/left/f", mode="create")
    eyes = {f"{top}/{eye}/f": eye.encode() for top in ("eyes", "all") for eye in ("left", "right")}
    assert published(cluster, fs, name) == {"plate": b"plate", **eyes}
