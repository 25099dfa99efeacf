"""A file with one of fsspec's own caches, which must keep nothing of a read that raised."""

import os
from typing import TYPE_CHECKING, Any

from fsspec.caching import BaseCache, MMapCache, caches
from fsspec.spec import AbstractBufferedFile

from countdown._file import CountdownFile
from countdown._guard import Guard
from countdown._kept import KeptBlocks
from countdown._requests import Requests

if TYPE_CHECKING:
    from countdown._filesystem import CountdownFileSystem


class CachedFile(AbstractBufferedFile):
    """Reads the bytes that its path had when it was opened, and so does a pickled copy.

    fsspec can reach bytes only through ``_fetch_range`` and ``fs``, and both ask by hash.
    """

    _cache: BaseCache | None = None
    # Set by ``blockcache::``.
    kept: KeptBlocks | None = None

    def __init__(
        self,
        fs: "CountdownFileSystem",
        requests: Requests,
        info: dict[str, Any],
        is_wrapped: bool,
        options: dict[str, Any],
    ) -> None:
        """Reads nothing: a pool's worker takes a refusal in unpickling for a closed pipe."""
        self._arguments = (fs, requests, info, is_wrapped, options)
        self._source = (requests, info["name"], info["hash"])
        self._follows = requests.follows(info["name"])
        self._options, self._guard = options, Guard(is_wrapped)
        by_hash = fs._through(Requests(requests.device, {info["name"]: info["hash"]}))
        uncached = {"size": info["size"], "cache_type": "none", "cache_options": None}
        super().__init__(by_hash, info["name"], "rb", **options | uncached)
        self.details = info
        self._needs_cache = True

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), self._arguments, {"loc": self.loc}

    def start_cache(self) -> None:
        """Makes an empty cache of the kind that was asked for. The kind ``all`` reads at once."""
        old, kind = self._cache, caches[self._options["cache_type"]]
        options = self._options["cache_options"] or {}
        self.cache = kind(self.blocksize, self._fetch_range, self.size, **options)
        self._needs_cache = False
        getattr(old, "close", lambda: None)()

    @property
    def cache(self) -> Any:
        return self._cache

    @cache.setter
    def cache(self, cache: BaseCache | None) -> None:
        """A layer that does not know that Countdown is below it sets one after the file is open."""
        if isinstance(cache, MMapCache):
            if cache.location is not None and self._follows:
                raise ValueError(
                    "this cache keeps blocks by path, so it would mix the versions of a capability "
                    "that follows its share; use `simplecache::`, no cache, or a pinned capability"
                )
            cache = _FetchedBlocks(
                cache.blocksize, self._fetch_range, cache.size, cache.location, cache.blocks
            )
        self._cache = cache

    def read(self, length: int | None = -1) -> bytes:
        return self._guard.repeatable(self, self._read, length)

    def read1(self, length: int = -1) -> bytes:
        return self._guard.gathered(self, self._read, length)

    def readuntil(self, char: bytes = b"\n", blocks: int | None = None) -> bytes:
        return bytes(self._guard.repeatable(self, super().readuntil, char, blocks))

    def seek(self, loc: int, whence: int = os.SEEK_SET) -> int:
        return self._guard.seek(self, loc, whence)

    def move(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return int(super().seek(offset, whence))

    def close(self) -> None:
        if self.kept:
            self.kept.close()
        super().close()

    def _read(self, length: int | None) -> bytes:
        if self._needs_cache and not self.closed:
            self.start_cache()
        # Some of fsspec's caches refuse a range that ends far past the file.
        left = max(self.size - self.loc, 0)
        try:
            return bytes(super().read(left if length is None else min(length, left)))
        except BaseException:
            # Some caches remember an error, or have moved on from the bytes that it kept back.
            self._needs_cache = not isinstance(self._cache, _FetchedBlocks)
            raise

    def _fetch_range(self, start: int, end: int) -> bytes:
        if (end := min(end, self.size)) <= start:
            return b""
        return self.kept.read(start, end, self._fetch) if self.kept else self._fetch(start, end)

    def _fetch(self, start: int, end: int) -> bytes:
        requests, path, content = self._source
        with requests.gateway(path), CountdownFile(requests, path, start, end, content) as file:
            return file.read(end - start)


class _FetchedBlocks(MMapCache):
    """fsspec's marks a block as held before it has fetched it, and fetches by path."""

    def _fetch(self, start: int | None, end: int | None) -> bytes:
        start, end = start or 0, min(self.size if end is None else end, self.size)
        if start >= end:
            return b""
        for block in range(start // self.blocksize, (end - 1) // self.blocksize + 1):
            if block not in self.blocks:
                first = block * self.blocksize
                last = min(first + self.blocksize, self.size)
                self.cache[first:last] = self.fetcher(first, last)
                self.blocks.add(block)
        return bytes(self.cache[start:end])
