"""A file's new version has the old one's owner, group, ACL and mode, from before its first byte."""

import errno
import os
import stat
from contextlib import suppress
from pathlib import Path

_ACL = "system.posix_acl_access"


def create_for(target: Path, name: str, flags: int) -> int:
    """An ``opener`` for the file that is to take the place of ``target``.

    If it cannot be given the same readers, only its owner may read it.
    """
    if target.is_symlink() or not target.is_file():
        return os.open(name, flags, 0o666)
    new = os.open(name, flags, 0o600)
    with suppress(OSError):
        _inherit(new, target)
    return new


def _inherit(new: int, target: Path) -> None:
    old, acl = target.stat(), _acl_of(target)
    shared = old.st_mode & 0o066
    if os.fstat(new).st_gid != old.st_gid:
        try:
            os.fchown(new, -1, old.st_gid)
        except OSError:
            if acl or shared & 0o044 != 0o044:
                raise
            shared &= ~stat.S_IWGRP
    if _beside_mode(acl) != _beside_mode(_acl_of(new)):
        if acl:
            os.setxattr(new, _ACL, acl)
        else:
            os.removexattr(new, _ACL)
    os.fchmod(new, 0o600 | shared)
    # Last, as only root may give a file away.
    os.fchown(new, old.st_uid, -1)


def _acl_of(file: Path | int) -> bytes:
    try:
        return os.getxattr(file, _ACL)
    except OSError as error:
        if error.errno in (errno.ENODATA, errno.EOPNOTSUPP, errno.ENOSYS):
            return b""
        raise


def _beside_mode(acl: bytes) -> list[bytes]:
    """The entries that ``chmod`` does not set. A container may be unable to name their users."""
    entries = (acl[at : at + 8] for at in range(4, len(acl), 8))
    return [entry for entry in entries if entry[0] not in (0x01, 0x10, 0x20)]
