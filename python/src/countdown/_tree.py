"""The whole tree below a path, with links followed as on a disk."""

import errno
import posixpath
from collections.abc import Callable
from typing import Any

Info = dict[str, Any]

# Folders that link to each other have factorially many paths. They show as links that lead back
# after this many others, and this often.
_MAZE_DEPTH = 3
_MAZE_LOOPS = 1000


def through_links(
    find: Callable[[str, int | None], dict[str, Info]],
    resolve: Callable[[str], tuple[str, Info] | None],
    top: str,
    maxdepth: int | None,
) -> dict[str, Info]:
    """What ``find`` gives, with each link as what it leads to, and all below that.

    ``resolve`` gives a path's real path and entry. A link stays one if it leads nowhere, or to a
    folder that holds any link on the way there, as the tree would have no end.
    """
    found: dict[str, Info] = {}
    # Each with the real folders of the links that led to it.
    searches: list[tuple[str, int | None, list[str]]] = [(top, maxdepth, [])]
    loops = 0
    while searches:
        start, depth, passed = searches.pop()
        for path, entry in find(start, depth).items():
            found.setdefault(path, entry)
            if entry.get("type") != "link" or not (target := resolve(path)):
                continue
            real, info = target
            if info["type"] == "directory":
                holder = resolve(posixpath.dirname(path))
                holders = [*passed, holder[0] if holder else real]
                if any(f"{it}/".startswith(f"{real}/") for it in holders):
                    loops += len(passed) >= _MAZE_DEPTH
                    if loops > _MAZE_LOOPS:
                        why = "too many folders link to each other; give a maxdepth, or use walk"
                        raise OSError(errno.ELOOP, why, top)
                    continue
                left = depth and depth - path[len(start) :].count("/")
                if left != 0:
                    searches.append((path, left, holders))
            found[path] = entry | info
    return dict(sorted(found.items()))
