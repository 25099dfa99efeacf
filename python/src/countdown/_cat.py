"""``cat`` and ``cat_ranges``, for the filesystem and for the caching layers over it."""

from collections.abc import Callable, Iterable
from typing import Any

from countdown._errors import ABSENCE

Bounds = int | None | list[int | None]


def cat(fs: Any, read: Callable[[str], bytes], path: Any, recursive: bool, on_error: str) -> Any:
    """As in fsspec, but ``on_error`` is only about absence. Any other refusal is raised.

    fsspec's mappings, and so zarr, take every error in the result for a missing key.
    """
    paths = fs.expand_path(path, recursive=recursive)
    if not isinstance(path, list) and paths == [fs._strip_protocol(path)]:
        return read(paths[0])
    contents: dict[str, bytes | OSError] = {}
    for each in paths:
        try:
            contents[each] = read(each)
        except ABSENCE as error:
            if on_error == "raise":
                raise
            if on_error == "return":
                contents[each] = error
    # A mapping looks for each key as it spelled it.
    asked = path if isinstance(path, list) else []
    spelled = {fs._strip_protocol(it): str(it).rpartition("://")[2].rstrip("/") for it in asked}
    return {spelled.get(each, each): content for each, content in contents.items()}


def cat_ranges(
    read: Callable[[str, int | None, int | None], bytes],
    each: Callable[..., Iterable[bytes | Exception]],
    paths: list[str],
    starts: Bounds,
    ends: Bounds,
    on_error: str | None,
) -> list[bytes | Exception]:
    """Reads the ranges through ``each``, which works as ``map`` does.

    Without ``on_error``, only absence is returned in the list. ``reference://`` calls this, and
    what is above it takes an error in the list, or a raised ``OSError``, for a missing key.
    """

    def fetch(job: tuple[str, int | None, int | None]) -> bytes | Exception:
        try:
            return read(*job)
        except (OSError, ValueError) as error:
            if on_error == "return" or (on_error is None and isinstance(error, ABSENCE)):
                return error
            if on_error is None and isinstance(error, OSError):
                raise RuntimeError(f"cannot read {job[0]!r}: {error}") from error
            raise

    if not isinstance(paths, list):
        raise TypeError("paths must be a list")
    starts = starts if isinstance(starts, list) else [starts] * len(paths)
    ends = ends if isinstance(ends, list) else [ends] * len(paths)
    return list(each(fetch, list(zip(paths, starts, ends, strict=True))))
