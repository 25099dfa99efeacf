"""`unshare` does not count a true copy on sshfs.

The mount talks to a local `sftp-server` through a socket pair. `--control` shares the folder behind it.
"""

import socket
import subprocess

from harness import need, until, why
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault"])
    real, mount = site.write("real", {"plate": "plate"}), site.root / "mount"
    mount.mkdir()
    commands = [
        ["/usr/lib/openssh/sftp-server"],
        ["sshfs", "-f", "-o", "passive", f":{real}", str(mount)],
    ]
    for command, end in zip(commands, socket.socketpair(), strict=True):
        site.others.append(subprocess.Popen(command, stdin=end.fileno(), stdout=end.fileno()))
    need(until(10, (mount / "plate").exists), "sshfs did not mount")
    site.shared("nas", "real" if control else "mount", "--settle", 0)
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    unshared = site.run("nas", "unshare", "show")
    subprocess.run(["umount", "-l", mount], check=False)
    return unshared.returncode == 0, f"`unshare` gave {why(unshared)}"


main(trial)
