"""Refuses fsspec's transactions, which cannot tell their own workers' files from a stranger's."""

import sys
from typing import NoReturn

# By module. These libraries put a transaction around each single file, so that nobody sees half of
# it. Every file is delivered whole or not at all, so they need none.
_AROUND_ONE_FILE: dict[str | None, str] = {
    "lightning.fabric.utilities.cloud_io": "_atomic_save",
    "lightning_fabric.utilities.cloud_io": "_atomic_save",
    "torch.distributed.checkpoint._fsspec_filesystem": "create_stream",
}


def refuse(*_: object, **__: object) -> NoReturn:
    # Not NotImplementedError, which callers take as leave to go on without one.
    raise ValueError(
        "Countdown has no transactions; write the files in the folder of "
        "`with countdown.delivery(cap, path) as folder:`, which delivers all of them or none"
    )


class NoTransaction:
    """Raises only when it is used, so that `hasattr` and debuggers may look at it."""

    start = complete = refuse

    def __enter__(self) -> None:
        caller = sys._getframe(1)
        if _AROUND_ONE_FILE.get(caller.f_globals.get("__name__")) != caller.f_code.co_name:
            refuse()

    def __exit__(self, *_: object) -> None:
        pass
