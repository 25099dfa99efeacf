"""Which code gets the same filesystem object from fsspec's cache, and so shares a transaction."""

# mypy: allow-untyped-calls

from typing import Any
from weakref import WeakValueDictionary

from fsspec.spec import _Cached

from countdown._caller import caller
from countdown._transaction import callers_filesystems
from countdown._writing import KEYWORDS


class CachedByCaller(_Cached):
    """fsspec caches by a thread's number, which its tasks share and a later thread gets again."""

    def __init__(cls, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        cls._extra_tokenize_attributes = ("_caller",)
        # Otherwise each task would leave an object behind.
        cls._cache = WeakValueDictionary()

    @property
    def _caller(cls) -> str:
        return caller()

    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        """A write by URL comes here, and must find the transaction that its caller has open."""
        plain = {key: value for key, value in options.items() if key not in KEYWORDS}
        if len(plain) < len(options):
            view = super().__call__(*arguments, **options | {"skip_instance_cache": True})
            view._view_of = cls(*arguments, **plain)
            return view
        cached = super().__call__(*arguments, **options)
        in_use = [] if options.get("skip_instance_cache") else callers_filesystems()
        return next((it for it in in_use if it.__reduce__() == cached.__reduce__()), cached)
