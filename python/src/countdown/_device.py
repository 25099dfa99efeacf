"""Running the ``countdown`` command as one device."""

import json
import os
import shutil
import subprocess
from dataclasses import dataclass
from typing import Any

from countdown._errors import cannot_run, refusal

StrPath = str | os.PathLike[str]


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

    def command(self, *words: str) -> list[str]:
        """The arguments that run a subcommand with JSON output."""
        home = [f"--home={self.home}"] if self.home else []
        return [self.binary, "--json", *home, *words]

    def run(self, *words: str) -> Any:
        """Runs a subcommand, and returns its result or raises its refusal."""
        command = self.command(*words)
        try:
            ran = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)
        except OSError as error:
            raise cannot_run(error) from error
        if ran.returncode != 0:
            raise refusal(ran.stderr)
        return json.loads(ran.stdout)
