"""The outcomes as exceptions."""

import errno
import json

# What says that there is no such file. Every other error leaves that open.
ABSENCE = (FileNotFoundError, IsADirectoryError)


class DeniedError(PermissionError):
    """The capability is revoked, is another device's, or is narrower than what was asked."""


class ExhaustedError(PermissionError):
    """The count is used up, or too little is left to delegate. A top-up cures it."""


class UnavailableError(ConnectionError):
    """No majority of the grantors answers, or no peer that can read the file. Try later."""


class CorruptError(OSError):
    """No copy of the file matches its hash."""


class ReplacedError(CorruptError):
    """Nothing is damaged: a newer version replaced the file, and no peer has kept this one."""


# What only Countdown raises. None of it says that a file is missing.
REFUSALS = (DeniedError, ExhaustedError, UnavailableError, CorruptError)

_OS_ERRORS: dict[str, tuple[type[OSError], int]] = {
    "not_found": (FileNotFoundError, errno.ENOENT),
    "denied": (DeniedError, errno.EACCES),
    "exhausted": (ExhaustedError, errno.EDQUOT),
    "unavailable": (UnavailableError, errno.EIO),
    "corrupt": (CorruptError, errno.EIO),
    "replaced": (ReplacedError, errno.EIO),
}


def cannot_run(error: OSError) -> OSError:
    """The exception for a program that did not start, which must not look like a refusal."""
    if isinstance(error, (FileNotFoundError, PermissionError)):
        return OSError(f"cannot run countdown: {error}")
    return error


def refusal(report: bytes) -> Exception:
    """The exception for a gateway's error body, or for the command's stderr under ``--json``."""
    return stated_refusal(report) or OSError(f"countdown failed without saying why: {report!r}")


def stated_refusal(report: bytes) -> Exception | None:
    """As ``refusal``, but None unless the report's last line states one."""
    try:
        fields = json.loads(report.splitlines()[-1])
        outcome, message = fields["outcome"], fields["error"]
    except (IndexError, KeyError, TypeError, ValueError):
        return None
    if outcome == "bad_input":
        return ValueError(message)
    kind, number = _OS_ERRORS.get(outcome, (OSError, errno.EIO))
    return kind(number, message)


def raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
