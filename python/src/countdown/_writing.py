"""Delivering files under a write capability, by ``countdown put``."""

import errno
import json
import os
import tempfile
import warnings
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from functools import lru_cache
from typing import Any

from countdown._device import Command, Device, run_with_caller
from countdown._uploads import Upload

KEYWORDS = ("wait", "replace", "allow_revert", "if_hash", "message")
# Libraries pass these to any filesystem. They change no result.
_TUNING = ("batch_size", "block_size", "cache_type", "chunksize")


def require_writable(device: Device, path: str) -> None:
    """Raises EROFS if the capability of ``CAP/path`` only reads."""
    if not _writes(device, path.partition("/")[0]):
        raise OSError(errno.EROFS, "this capability is read-only")


@lru_cache(maxsize=1024)
def _writes(device: Device, cap: str) -> bool:
    return bool(Command(device, "show", "--", cap).result()["writes"])


def keywords_in(options: Mapping[str, Any]) -> dict[str, Any]:
    """Those of a filesystem's options that are meant for its writes."""
    return {key: options[key] for key in KEYWORDS if key in options}


def options_of(
    wait: bool = False,
    replace: bool = False,
    allow_revert: bool = False,
    if_hash: str | None = None,
    message: str | None = None,
    mode: str = "overwrite",
    **others: Any,
) -> list[str]:
    """The command's options for these keywords. Raises for one that cannot be honoured."""
    if mode != "overwrite":
        raise ValueError(f"mode={mode!r} cannot be kept, as a writer replaces its own files")
    for key, value in others.items():
        if key not in _TUNING and value is not None:
            raise TypeError(f"a write takes no keyword {key!r}; it takes {', '.join(KEYWORDS)}")
    chosen = {"--wait": wait, "--replace": replace, f"--if={if_hash}": if_hash is not None}
    chosen["--allow-revert"] = allow_revert
    chosen[f"--message={message}"] = message is not None
    return [option for option, is_chosen in chosen.items() if is_chosen]


def put(device: Device, path: str, options: list[str], local: str) -> None:
    """Returns once the file or folder ``local`` is synced and published at ``CAP/path``."""
    put_all(device, [Upload(os.fspath(local), path)], options)


def put_all(device: Device, uploads: list[Upload], options: list[str]) -> None:
    """Publishes all ``uploads`` in one version, or none."""
    caps = {it.path.partition("/")[0] for it in uploads}
    if len(caps) > 1:
        raise ValueError("one delivery has one capability; put the files of each by themselves")
    if not uploads:
        return
    pairs = [(it.local, it.path.partition("/")[2]) for it in uploads]
    with ExitStack() as stack:
        if len(pairs) == 1:
            source, inside = pairs[0]
            to = [f"--path={inside}"] if inside else []
        else:
            listed = stack.enter_context(tempfile.NamedTemporaryFile("w", prefix="countdown-list-"))
            json.dump([(list(os.fsencode(local)), inside) for local, inside in pairs], listed)
            listed.flush()
            source, to = listed.name, ["--pairs"]
        own = _copies_of_descriptors({os.path.realpath(it.local) for it in uploads}, stack)
        words = "put", *to, *options, "--", caps.pop(), source
        delivered = run_with_caller(device, *words, pass_fds=own)
    # A single file is no take.
    if any(os.path.isdir(it.local) for it in uploads):
        warn_of_left(delivered)


def _copies_of_descriptors(files: set[str], stack: ExitStack) -> list[int]:
    """``put`` refuses a file that is open for writing, unless it inherits the descriptor."""
    copies = []
    for number in os.listdir("/proc/self/fd") if os.path.isdir("/proc/self/fd") else []:
        with suppress(OSError):
            if os.readlink(f"/proc/self/fd/{number}") in files:
                copies.append(os.dup(int(number)))
                stack.callback(os.close, copies[-1])
    return copies


def warn_of_left(delivered: Mapping[str, Any]) -> None:
    """Names the frames that a retake has left in its sequences."""
    if left := sorted(delivered["left"]):
        names = left[0] if len(left) == 1 else f"{len(left)} files, from {left[0]} to {left[-1]}"
        cure = "if those are of an earlier take, use `countdown.delivery` with `trim`"
        warnings.warn(f"left as they were: {names}; {cure}", stacklevel=1)
