"""Running the ``countdown`` command as one device."""

import json
import os
import shutil
import subprocess
import threading
from contextlib import ExitStack
from dataclasses import dataclass
from typing import Any

from countdown._errors import cannot_run, refusal, stated_refusal

StrPath = str | os.PathLike[str]
Process = subprocess.Popen[bytes]


@dataclass(frozen=True)
class Device:
    """A program and a home. With no home, the command chooses its default."""

    binary: str
    home: str | None

    @classmethod
    def find(cls, home: StrPath | None, binary: StrPath | None) -> "Device":
        """Settles both now, so that a later change of folder or environment moves neither."""
        wanted = os.fspath(binary or os.environ.get("COUNTDOWN_BINARY") or "countdown")
        found = shutil.which(wanted)
        if found is None:
            # Not FileNotFoundError, which callers would take for a missing file in the share.
            raise OSError(f"there is no program {wanted!r}; install it, or set COUNTDOWN_BINARY")
        home = home or os.environ.get("COUNTDOWN_HOME")
        return cls(os.path.abspath(found), os.path.abspath(home) if home else None)

    def start(
        self,
        *words: str,
        stdin: int = subprocess.DEVNULL,
        launcher: tuple[str, ...] = (),
        **options: Any,
    ) -> Process:
        """Starts a subcommand with JSON output on a pipe, by way of any ``launcher``.

        ``options`` are those of ``Popen``.
        """
        home = [f"--home={self.home}"] if self.home else []
        try:
            with _SPAWNING.lock:
                return subprocess.Popen(
                    [*launcher, self.binary, "--json", *home, *words],
                    stdin=stdin,
                    stdout=subprocess.PIPE,
                    # A buffer has a lock, which a fork would copy while another thread holds it.
                    bufsize=0,
                    # Ctrl-C at a prompt is not meant for it.
                    start_new_session=True,
                    **options,
                )
        except OSError as error:
            raise cannot_run(error) from error


class Command:
    """A subcommand that runs to its end, even if the wait for it is interrupted."""

    def __init__(self, device: Device, *words: str, **options: Any) -> None:
        self._process = device.start(*words, stderr=subprocess.PIPE, **options)
        self._output: tuple[bytes, bytes] | None = None

    def result(self) -> Any:
        """Waits for it, and returns its result or raises its refusal. May be called again."""
        stdout, stderr = self._output = self._output or self._process.communicate()
        # In a program that ignores SIGCHLD or reaps all its children, every exit code reads as 0.
        if self._process.returncode != 0 or not stdout or stated_refusal(stderr):
            raise refusal(stderr)
        return json.loads(stdout)

    def first_result(self) -> Any:
        """Waits for a result that it prints before its last, or raises its refusal."""
        assert self._process.stdout is not None
        line = self._process.stdout.readline()
        return json.loads(line) if line else self.result()

    def end(self) -> None:
        """Kills it if it still runs, and waits until it is gone."""
        with self._process:
            self._process.kill()


def run_with_caller(device: Device, *words: str, **options: Any) -> Any:
    """Runs a subcommand that must not outlive this call, whether that is interrupted or killed."""
    env = {**os.environ, "COUNTDOWN_END_WITH_PARENT": "stdin"}
    with ExitStack() as stack:
        lifeline, held_open = os.pipe()
        stack.callback(os.close, lifeline)
        stack.callback(os.close, held_open)
        command = Command(device, *words, env=env, stdin=lifeline, **options)
        stack.callback(command.end)
        return command.result()


class _Spawning:
    """Keeps a fork from copying the pipes of a process that is starting, which never would end."""

    def __init__(self) -> None:
        self._start_afresh()
        os.register_at_fork(
            before=lambda: self.lock.acquire(),
            after_in_parent=lambda: self.lock.release(),
            after_in_child=self._start_afresh,
        )

    def _start_afresh(self) -> None:
        self.lock = threading.RLock()


_SPAWNING = _Spawning()
