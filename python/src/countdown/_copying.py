"""Writes true copies: bytes, links, times and the executable bit."""

import errno
import os
import stat
import unicodedata
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

from fsspec.callbacks import Callback

from countdown._file import BLOCK_BYTES, CountdownFile
from countdown._plan import Info, Step
from countdown._readers import create_for
from countdown._requests import Requests


def send(file: CountdownFile, to: IO[bytes], callback: Callback) -> None:
    callback.set_size(file.size)
    while chunk := file.read(BLOCK_BYTES):
        to.write(chunk)
        callback.relative_update(len(chunk))


def open_whole(requests: Requests, path: str) -> CountdownFile:
    return CountdownFile(requests, path, end=None)


def place_of(step: Step, within: Path | None) -> Path:
    """Where ``step`` may write. Only a link that the caller named may lead out of ``within``.

    One on the way that stays within gives way to the folder that the share has there.
    """
    if within is None or step.target == within:
        return step.target if _is_special(step.target) else _resolved(step.target)
    if not Path(os.path.realpath(step.target)).is_relative_to(_resolved(within)):
        raise ValueError(f"a link leads {str(step.target)!r} out of the destination; remove it")
    for folder in reversed(step.target.parents):
        if within in folder.parents and folder.is_symlink():
            folder.unlink()
    if _is_special(step.target):
        raise FileExistsError(errno.EEXIST, "a pipe or a device is in the way", str(step.target))
    return step.target


def take_name(target: Path, taken: dict[str, Path]) -> None:
    """Fails if the disk takes ``target`` for another name that this copy has written."""
    other = taken.setdefault(unicodedata.normalize("NFC", str(target).casefold()), target)
    if other == target:
        return
    folder = Path(os.path.commonpath([other, target]))
    names = {it.relative_to(folder).parts[0] for it in (other, target)}
    if all(os.path.lexists(folder / it) for it in names) and not names <= set(os.listdir(folder)):
        raise ValueError(
            f"the disk takes {str(other)!r} and {str(target)!r} for one name; copy to another disk"
        )


def write_folder(target: Path) -> None:
    if target.is_symlink():
        target.unlink()
    target.mkdir(parents=True, exist_ok=True)


def write_link(target: Path, link: Info) -> None:
    if link.get("outside") and not os.path.exists(target.parent / link["destination"]):
        why = f"it is a link to {link['destination']!r}, which the capability does not cover"
        raise FileNotFoundError(errno.ENOENT, why, link["name"])
    with named_when_complete(target) as partial:
        partial.symlink_to(link["destination"])
        set_attributes(partial, link)


def write_file(target: Path, file: CountdownFile, info: Info, callback: Callback) -> None:
    if _is_special(target):
        with _open_special(target) as pipe:
            send(file, pipe, callback)
        return
    with named_when_complete(target) as partial:
        with open(partial, "xb", opener=lambda *how: create_for(target, *how)) as copy:
            send(file, copy, callback)
            copy.flush()
            with _where_possible(errno.EINVAL):
                os.fsync(copy.fileno())
        set_attributes(partial, info)


def set_attributes(path: Path, info: Info) -> None:
    if info.get("executable"):
        mode = path.stat().st_mode
        with _where_possible():
            path.chmod(mode | (mode & 0o444) >> 2)
    if "mtime_ns" in info:
        with _where_possible():
            os.utime(path, ns=(path.lstat().st_atime_ns, info["mtime_ns"]), follow_symlinks=False)


@contextmanager
def _where_possible(*also: int) -> Iterator[None]:
    """Some disks keep no modes or cannot sync, and only a folder's owner may set its time."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS, *also):
            raise


@contextmanager
def named_when_complete(target: Path) -> Iterator[Path]:
    target.parent.mkdir(parents=True, exist_ok=True)
    partial = target.with_name(f".countdown-{uuid.uuid4().hex}")
    try:
        yield partial
        partial.replace(target)
    finally:
        partial.unlink(missing_ok=True)


def _resolved(path: Path) -> Path:
    """What ``path`` leads to. Some Pythons take a loop of links for a ``RuntimeError``."""
    real = Path(os.path.realpath(path))
    if real.is_symlink():
        raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), str(path))
    return real


def _is_special(path: Path) -> bool:
    """Whether it leads to a pipe, a device or an open descriptor, which no file may replace."""
    with suppress(OSError):
        mode = path.stat().st_mode
        return bool(_descriptor(path)) if stat.S_ISREG(mode) else not stat.S_ISDIR(mode)
    return False


def _open_special(path: Path) -> IO[bytes]:
    """A file behind a stream keeps its bytes. This process's descriptor moves on too."""
    if not path.is_file() or (link := _descriptor(path)) is None or not _is_stream(link):
        return path.open("wb")
    if link.parent.resolve().is_relative_to(Path("/proc/self").resolve()):
        return open(int(link.name), "wb", closefd=False)
    return path.open("ab")


def _is_stream(link: Path) -> bool:
    """Whether this descriptor is a standard stream, or only writes, or appends."""
    info = (link.parent.resolve().with_name("fdinfo") / link.name).read_text()
    flags = int(info.partition("flags:")[2].split()[0], 8)
    return int(link.name) <= 2 or bool(flags & (os.O_WRONLY | os.O_APPEND))


def _descriptor(path: Path) -> Path | None:
    """The link of ``/proc`` that it leads through, as ``/dev/stdout`` does."""
    while path.is_symlink():
        if path.parent.resolve().is_relative_to("/proc"):
            return path
        path = path.parent / path.readlink()
    return None
