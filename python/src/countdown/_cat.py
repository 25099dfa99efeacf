"""``cat`` and ``cat_ranges``, for the filesystem and for the caching layers over it."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from countdown._errors import ABSENCE

Bounds = int | None | list[int | None]

Job = TypeVar("Job")
Result = TypeVar("Result")

# Each thread waits for one reply of the gateway, which may take a round trip to a peer.
REQUESTS_AT_ONCE = 16


def side_by_side(work: Callable[[Job], Result], jobs: list[Job]) -> list[Result]:
    """As ``map``, on several threads. After an error, no further job is begun."""
    with ThreadPoolExecutor(REQUESTS_AT_ONCE) as pool:
        return list(pool.map(work, jobs))


def cat(
    fs: Any,
    read: Callable[[str], bytes],
    path: Any,
    recursive: bool,
    on_error: str,
    each: Callable[..., Iterable[bytes | OSError]] = map,
) -> Any:
    """As in fsspec, but ``on_error`` is only about absence. Any other refusal is raised.

    fsspec's mappings, and so zarr, take every error in the result for a missing key. Several
    files are read through ``each``, which works as ``map`` does.
    """
    paths = fs.expand_path(path, recursive=recursive)
    if not isinstance(path, list) and paths == [fs._strip_protocol(path)]:
        return read(paths[0])

    def fetch(one: str) -> bytes | OSError:
        try:
            return read(one)
        except ABSENCE as error:
            if on_error == "raise":
                raise
            return error

    results = zip(paths, each(fetch, paths), strict=True)
    contents = {one: it for one, it in results if on_error == "return" or isinstance(it, bytes)}
    # A mapping looks for each key as it spelled it.
    asked = path if isinstance(path, list) else []
    spelled = {fs._strip_protocol(it): str(it).rpartition("://")[2].rstrip("/") for it in asked}
    return {spelled.get(one, one): content for one, content in contents.items()}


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
