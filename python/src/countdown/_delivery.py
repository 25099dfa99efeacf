"""Delivering several files together, from a private folder."""

import os
import warnings
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.util import Finalize
from pathlib import Path
from typing import Any

from countdown import _writing
from countdown._closing import is_silent_exit
from countdown._device import Command, Device, StrPath
from countdown._workers import noting_workers


@contextmanager
def delivery(
    cap: str,
    path: StrPath = "",
    *,
    wait: bool = False,
    replace: bool = False,
    allow_revert: bool = False,
    trim: str | Iterable[str] = (),
    message: str | None = None,
    home: StrPath | None = None,
    binary: StrPath | None = None,
) -> Iterator[Path]:
    """Yields an empty local folder, and delivers its contents at ``path`` after a clean block.

    Any thread, process or library may write there, and must have finished by then. The options
    are those of ``countdown put``. What is not delivered is kept, and a warning names the folder.
    The exception of a refused delivery has it as ``kept_folder``.
    """
    to = [f"--path={os.fspath(path)}"] if path else []
    options = _writing.options_of(wait, replace, allow_revert, message=message)
    options += [f"--trim={it}" for it in ([trim] if isinstance(trim, str) else trim)]
    batch = _Batch(Device.find(home, binary), *to, *options, "--", cap)
    has_ended_cleanly = False
    try:
        with noting_workers(batch.folder) as workers:
            yield batch.folder
        has_ended_cleanly = True
        if batch.is_this_process_own():
            workers.require_finished()
    except BaseException as error:
        if batch.is_this_process_own():
            # Whatever that raises, the block's own exception matters more.
            with suppress(OSError, ValueError):
                batch.finish(b"keep\n")
            if kept := batch.kept_folder():
                if has_ended_cleanly:
                    vars(error)["kept_folder"] = kept
                told = f"nothing was delivered, and the files are kept in {kept}"
                if is_silent_exit(error):
                    raise ValueError(f"a delivery was open at the exit, so {told}") from None
                warnings.warn(told, stacklevel=3)
        raise
    if not batch.is_this_process_own():
        return
    try:
        delivered = batch.finish(b"deliver\n")
    except BaseException as error:
        vars(error)["kept_folder"] = kept = batch.kept_folder()
        if kept:
            warnings.warn(f"the delivery's files are kept in {kept}", stacklevel=3)
        raise
    _writing.warn_of_left(delivered)


class _Batch:
    """A ``countdown batch``, which makes the folder and applies the rules of ``countdown run``."""

    def __init__(self, device: Device, *words: str) -> None:
        self._pid = os.getpid()
        with ExitStack() as stack:
            lines, writing = os.pipe()
            # Unbuffered, so that no fork holds a copy of a line.
            self._lines = stack.enter_context(open(writing, "wb", buffering=0))
            try:
                self._command = Command(device, "batch", *words, stdin=lines)
            finally:
                os.close(lines)
            stack.callback(self._command.end)
            places = self._command.first_result()
            self._running = stack.pop_all()
        self.folder = Path(os.fsdecode(bytes(places["folder"])))
        self._kept = Path(os.fsdecode(bytes(places["kept"])))

    def is_this_process_own(self) -> bool:
        """A fork leaves the block too, and that ends nothing."""
        return self._pid == os.getpid()

    def finish(self, line: bytes) -> Any:
        try:
            with self._running:
                # The result says why it has ended.
                with suppress(BrokenPipeError):
                    self._lines.write(line)
                return self._command.result()
        finally:
            # This runs at the exit, after the program's threads and workers have ended.
            Finalize(None, _remove_stopper, [self.folder], exitpriority=-1)

    def kept_folder(self) -> Path | None:
        return next((it for it in (self._kept, self.folder) if it.is_dir()), None)


def _remove_stopper(name: Path) -> None:
    """Deletes the file that has taken the folder's name, and the folder above if that is empty."""
    with suppress(OSError):
        name.unlink()
        name.parent.rmdir()
