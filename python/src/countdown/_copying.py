"""What makes a copy true besides its bytes: spellings, links, times and the executable bit."""

import os
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Info = dict[str, Any]


@dataclass
class Folder:
    """A folder that a ``get`` has made, ``depth`` levels below the one that was asked for."""

    target: Path
    info: Info
    depth: int
    entries: dict[str, Info] | None = None


class Folders:
    """The folders of one ``get``, by their paths in the capability."""

    def __init__(self, ls: Callable[[str], list[Info]]) -> None:
        self._ls = ls
        self._made: dict[str, Folder] = {}

    def add(self, path: str, target: Path, info: Info) -> None:
        above = self._made.get(path.rpartition("/")[0])
        self._made[path] = Folder(target, info, above.depth + 1 if above else 0)

    def find(self, path: str) -> tuple[Folder, Info] | None:
        """The folder that ``path`` goes into and its entry there, if this ``get`` made that."""
        above = path.rpartition("/")[0]
        folder = self._made.get(above)
        if folder is None:
            return None
        if folder.entries is None:
            folder.entries = {entry["name"]: entry for entry in self._ls(above)}
        return (folder, folder.entries[path]) if path in folder.entries else None

    def finish(self) -> None:
        """Dates the folders, which every new name has changed."""
        for folder in self._made.values():
            set_attributes(folder.target, folder.info)


def stays_inside(link: Info, folder: Folder) -> bool:
    """A share's links climb only at their start."""
    return str(link["destination"]).split("/").count("..") <= folder.depth


def set_attributes(path: Path, info: Info) -> None:
    if info.get("executable"):
        mode = path.stat().st_mode
        path.chmod(mode | (mode & 0o444) >> 2)
    if "mtime_ns" in info:
        os.utime(path, ns=(path.lstat().st_atime_ns, info["mtime_ns"]), follow_symlinks=False)
