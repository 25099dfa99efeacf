"""``cat``, for the filesystem and for the caching layers over it."""

from collections.abc import Callable
from typing import Any

from countdown._errors import ABSENCE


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
