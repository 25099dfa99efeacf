"""`unshare` takes a view of a mirror's file for a true copy, if the view makes up a later status time.

The view is a FUSE mount of one file, which this script serves. `--control` passes the true time on.
"""

import contextlib
import errno
import os
import struct
import subprocess
import threading
from pathlib import Path

from harness import Site, main, need, own_mounts, said

FORGET, GETATTR, OPEN, READ, STATFS, INIT = 2, 3, 14, 15, 17, 26
SECOND = 10**9


def serve(device: int, file: Path, later_by: int) -> None:
    found = file.stat()
    times = found.st_mtime_ns, found.st_mtime_ns, found.st_ctime_ns + later_by
    seconds, nanoseconds = zip(*(divmod(it, SECOND) for it in times), strict=True)
    status = 1, found.st_size, 1, *seconds, *nanoseconds, found.st_mode, 1, 0, 0, 0, 0, 0
    replies = {
        INIT: struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096),
        GETATTR: bytes(16) + struct.pack("6Q10I", *status),
        OPEN: bytes(16),
        STATFS: bytes(80),
    }
    # The device fails once the view is unmounted.
    with contextlib.suppress(OSError):
        while request := os.read(device, 1 << 20):
            operation, number = struct.unpack_from("=IQ", request, 4)
            reply = replies.get(operation)
            if operation == READ:
                offset, size = struct.unpack_from("=QI", request, 48)
                reply = file.read_bytes()[offset : offset + size]
            error, body = (-errno.ENOSYS, b"") if reply is None else (0, reply)
            if operation != FORGET:
                os.write(device, struct.pack("=IiQ", 16 + len(body), error, number) + body)


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault"])
    view = site.write("show", {"plate": "plate"}) / "plate"
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    mirrored = site.home("vault") / "mirrors/show/newest/plate"
    view.write_text("")
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"ro,fd={device},rootmode=100000,user_id=0,group_id=0"
    mount = ["mount", "-i", "-t", "fuse", "-o", options, "view", str(view)]
    need(subprocess.call(mount, pass_fds=[device]) == 0, "the view did not mount")
    arguments = device, mirrored, 0 if control else SECOND
    threading.Thread(target=serve, args=arguments, daemon=True).start()
    try:
        need(view.read_text() == "plate", "the view does not show the file")
        unshared = site.run("nas", "unshare", "show")
    finally:
        subprocess.run(["umount", "-l", view], check=False)
    return mirrored.exists(), f"`unshare` gave {said(unshared)}; kept: {mirrored.exists()}"


own_mounts()
main(trial)
