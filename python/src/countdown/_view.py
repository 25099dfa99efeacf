"""What a share's name stands for in one gateway. Grants come and go, so the next may differ."""

from typing import Any

# A granted path, or the folder of some frames and how those are written.
Item = tuple[str, str | None]


class View:
    """It adds its paths to those that the name has stood for ``earlier``, and notes the missing."""

    def __init__(self, fields: dict[str, Any], earlier: set[Item]) -> None:
        # The root hash of its version, unless it follows the share.
        self.pinned: str | None = fields["pinned"]
        self._paths = frozenset(fields["paths"])
        items: set[Item] = {(path, None) for path in self._paths}
        items.update((folder, frames) for folder, frames in fields["frames"])
        ranges = [_parse(frames) for _, frames in fields["frames"]]
        gone = (it for it in earlier - items if it[1] is None or not _is_within(it[1], ranges))
        self._lost = {place for place, _ in gone if not self.has_all_of(place)}
        earlier.update(items)

    def has_all_of(self, path: str) -> bool:
        return not self._paths.isdisjoint(_lineage(path))

    def has_lost_some_of(self, path: str) -> bool:
        """Whether an earlier gateway may have shown more at ``path``."""
        lineage = _lineage(path)
        is_concerned = any(it in lineage or lineage[-1] in _lineage(it) for it in self._lost)
        return is_concerned and not self.has_all_of(path)


def _parse(frames: str) -> tuple[str, int, int]:
    """The sequence, with any slash that ends it, and its first and last frame."""
    pattern, _, numbers = frames.rpartition("@")
    first, last = numbers.rstrip("/").split("-")
    return pattern + "/" * numbers.endswith("/"), int(first), int(last)


def _is_within(frames: str, ranges: list[tuple[str, int, int]]) -> bool:
    """A name's ranges are merged where they touch, so one of them must have all the frames."""
    sequence, first, last = _parse(frames)
    return any(it == sequence and low <= first and last <= high for it, low, high in ranges)


def _lineage(path: str) -> list[str]:
    """The top folder, each further one on the way to ``path``, and that itself."""
    names = [name for name in path.split("/") if name not in ("", ".")]
    return ["/".join(names[:count]) for count in range(len(names) + 1)]
