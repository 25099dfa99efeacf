"""The whole tree below a path, with links followed as on a disk."""

import posixpath
from collections import deque
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any

Info = dict[str, Any]


def through_links(
    find: Callable[[str, int | None], dict[str, Info]],
    resolve: Callable[[str], tuple[str, Info] | None],
    top: str,
    maxdepth: int | None,
) -> dict[str, Info]:
    """What ``find`` gives, with each link as what it leads to, and all below that.

    ``resolve`` gives a path's real path and entry. A link stays one if it leads nowhere, or to a
    folder that holds any link on the way there, as the tree would have no end.

    Folders that link to each other have factorially many paths even so. Unless ``maxdepth`` limits
    those, a link that is behind another, and part of a circle, is followed only to a folder that
    is not yet listed.
    """
    resolve = cache(resolve)

    def real(path: str) -> str:
        return (resolve(path) or (path,))[0]

    @cache
    def exits(folder: str) -> set[str]:
        """The folders that the links below ``folder`` lead to, unless they hold that link."""
        links = (path for path, entry in find(folder, None).items() if entry.get("type") == "link")
        targets = ((path, resolve(path)) for path in links)
        folders = ((path, it[0]) for path, it in targets if it and it[1]["type"] == "directory")
        return {target for path, target in folders if not _holds([target], path)}

    @cache
    def reach(folder: str) -> set[str]:
        reached, last = {folder}, {folder}
        while last := {target for each in last for target in exits(each)} - reached:
            reached |= last
        return reached

    found: dict[str, Info] = {}
    listed: set[str] = set()
    # Each with the real folders of the links that led to it. The shortest paths come first.
    searches: deque[tuple[str, int | None, list[str]]] = deque([(top, maxdepth, [])])
    while searches:
        start, depth, passed = searches.popleft()
        for path, entry in find(start, depth).items():
            found.setdefault(path, entry)
            if entry.get("type") != "link" or not (target := resolve(path)):
                continue
            folder, info = target
            if info["type"] == "directory":
                holders = [*passed, real(posixpath.dirname(path))]
                if any(_holds([folder], it) for it in holders):
                    continue
                is_repeat = passed and not maxdepth and _holds([real(top), *listed], folder)
                if is_repeat and _holds(reach(folder), holders[-1]):
                    continue
                listed.add(folder)
                left = depth and depth - path[len(start) :].count("/")
                if left != 0:
                    searches.append((path, left, holders))
            found[path] = entry | info
    return dict(sorted(found.items()))


def _holds(folders: Iterable[str], path: str) -> bool:
    return any(f"{path}/".startswith(f"{folder}/") for folder in folders)
