"""What a ``get`` copies, and where to. It writes nothing."""

from __future__ import annotations

import os
import posixpath
import unicodedata
from dataclasses import dataclass
from functools import cache
from glob import escape, has_magic
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fsspec.implementations.local import make_path_posix
from fsspec.utils import other_paths

if TYPE_CHECKING:
    from countdown._filesystem import CountdownFileSystem

Info = dict[str, Any]
# As in Linux.
MAX_LINKS = 40


@dataclass(frozen=True)
class Step:
    """One thing to copy. Without a ``link`` to make, that is whatever ``source`` leads to."""

    source: str
    target: Path
    link: Info | None = None
    # Whether the search found a link here. One that the caller named counts as what it leads to.
    is_link: bool = False


def as_pattern(fs: CountdownFileSystem, path: str) -> str | None:
    """What to give ``glob``, if anything. A name such as ``take [2]`` that exists comes first."""
    names = path.split("/")
    for at, name in enumerate(names):
        if has_magic(name) and not fs.exists("/".join(names[: at + 1])):
            return "/".join([*map(escape, names[:at]), *names[at:]])
    return None


def plan(
    fs: CountdownFileSystem, rpath: Any, lpath: Any, recursive: bool, maxdepth: int | None
) -> list[Step]:
    """The steps for fsspec's ``get``, each folder before what it holds."""
    if isinstance(rpath, list) and isinstance(lpath, list):
        pairs = zip(fs._strip_protocol(rpath), map(make_path_posix, lpath), strict=True)
        return [Step(source, Path(target)) for source, target in pairs]
    if maxdepth is not None and maxdepth < 1:
        raise ValueError("maxdepth must be at least 1")
    patterns = fs._strip_protocol(rpath if isinstance(rpath, list) else [rpath])
    found: dict[str, Info | None] = {}
    for pattern in patterns:
        found |= _expand(fs, pattern, recursive, maxdepth)
    if not found:
        raise FileNotFoundError(rpath)
    if not recursive and not isinstance(rpath, list):
        found = {path: entry for path, entry in found.items() if not fs.isdir(path)}
    if not found:
        return []
    targets = _targets(fs, rpath, lpath, found)
    steps = [
        Step(source, target, _link_to_keep(fs, source, found, targets), _is_link(found[source]))
        for source, target in targets.items()
    ]
    if len({step.target for step in steps}) < len(steps):
        raise ValueError("two of the sources would get the same name; give a list of destinations")
    return steps


def _expand(
    fs: CountdownFileSystem, pattern: str, recursive: bool, maxdepth: int | None
) -> dict[str, Info | None]:
    """Each path with its entry in its folder, or with none if the caller named it."""
    found: dict[str, Info | None]
    if escaped := as_pattern(fs, pattern):
        found = fs.glob(escaped, maxdepth=maxdepth, detail=True)
        tops = [path for path, entry in found.items() if _is_folder(entry)]
        depth = maxdepth and maxdepth - 1
    else:
        found, depth = {pattern: None}, maxdepth
        tops = [pattern] if recursive and fs.info(pattern)["type"] == "directory" else []
    if not recursive:
        return found
    # The folders whose entries are all there.
    whole: set[str] = set()
    for top in tops if depth != 0 else []:
        if depth is not None or top not in whole:
            for folder, folders, files in fs.walk(top, depth, detail=True):
                whole.add(folder)
                found |= {entry["name"]: entry for entry in (folders | files).values()}
    # As in fsspec, a folder at `maxdepth` is left out.
    whole |= {posixpath.dirname(path) for path in found}
    return {path: it for path, it in found.items() if path in whole or not _is_folder(it)}


def _targets(
    fs: CountdownFileSystem, rpath: Any, lpath: Any, found: dict[str, Info | None]
) -> dict[str, Path]:
    """Where fsspec puts each path, in the owner's spelling."""
    sources, is_list = sorted(found), isinstance(rpath, list)
    if isinstance(lpath, list):
        return dict(zip(sources, map(Path, lpath), strict=True))
    text, top = "" if is_list else os.fspath(rpath), Path(make_path_posix(os.fspath(lpath)))
    is_folder = os.fspath(lpath).endswith("/") or top.is_dir()
    is_matched = as_pattern(fs, fs._strip_protocol(text))
    keeps_name = len(sources) == 1 if is_matched else is_folder and not text.endswith("/")
    places = other_paths(sources, str(top), exists=keeps_name and not is_list, flatten=is_list)

    @cache
    def spellings(folder: str) -> dict[str, str]:
        """Free, as the search has listed it."""
        return {it["name"]: it["spelling"] for it in fs.ls(folder) if "spelling" in it}

    def spelled(source: str) -> str:
        folder, name = posixpath.split(source)
        return spellings(folder).get(source, name)

    targets: dict[str, Path] = {}
    for source, place in zip(sources, map(Path, places), strict=True):
        if (folder := targets.get(posixpath.dirname(source))) is not None:
            place = folder / spelled(source)
        elif found[source] is not None:
            parts, depth = source.split("/"), len(place.relative_to(top).parts)
            ends = range(len(parts) - depth + 1, len(parts) + 1)
            place = top.joinpath(*(spelled("/".join(parts[:end])) for end in ends))
        targets[source] = place
    return targets


def _link_to_keep(
    fs: CountdownFileSystem, path: str, found: dict[str, Info | None], targets: dict[str, Path]
) -> Info | None:
    """The entry of ``path``, if it is a link that leads to the same place in the copy."""
    entry = found[path]
    if entry is None or not _is_link(entry):
        return None
    here, passed = path, 0
    names: list[str] = []
    # A loop is one in the copy too. A link at the end is kept, or becomes what it leads to.
    while (names or not passed) and passed < MAX_LINKS:
        if (link := found[here]) is not None and _is_link(link):
            if (start := _start_in_copy(fs, link, found, targets)) is None:
                return None
            here, names, passed = start[0], start[1] + names, passed + 1
        elif (here := _joined(here, names.pop(0))) not in targets:
            if fs.exists(here):
                return None
            break
    if passed > 1:
        # Only now has the gateway listed the links on the way, and can say if this leads outside.
        entry = next(it for it in fs.ls(posixpath.dirname(path)) if it["name"] == path)
    return entry


def _start_in_copy(
    fs: CountdownFileSystem, link: Info, found: dict[str, Info | None], targets: dict[str, Path]
) -> tuple[str, list[str]] | None:
    """The first source whose copy ``link`` reaches, and the names of its target after that."""
    names, folder = list(Path(link["destination"]).parts), posixpath.dirname(link["name"])
    # A share's links climb only at their start.
    climbs = names.count("..")
    for length in (climbs, climbs + 1):
        source = _joined(folder, *names[:length])
        target = os.path.normpath(targets[link["name"]].parent.joinpath(*names[:length]))
        if targets.get(source) == Path(target):
            # A folder that the caller has named may be a link, whose `..` is elsewhere.
            left = [_joined(folder, *names[:step]) for step in range(climbs)]
            if all(found.get(it) or (fs._resolve(it) or [None])[0] == it for it in left):
                return source, names[length:]
    return None


def _joined(folder: str, *names: str) -> str:
    return unicodedata.normalize("NFC", posixpath.normpath(posixpath.join(folder, *names)))


def _is_folder(entry: Info | None) -> bool:
    return entry is not None and entry["type"] == "directory"


def _is_link(entry: Info | None) -> bool:
    return entry is not None and entry["type"] == "link"
