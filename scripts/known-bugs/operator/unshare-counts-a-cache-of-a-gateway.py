"""`unshare --revoke` takes rclone's cache of a gateway for a copy, and deletes the only mirror's.

The owner has lost its folder, and shares an `rclone mount` of the share. `--control` mounts with no cache.
"""

import shutil
import subprocess

from harness import Site, main, need, own_mounts, said, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas", "vault"])
    show, mount = site.write("show", {"plate": "plate"}), site.root / "mount"
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000)
    site.stop("nas")
    shutil.rmtree(show)
    gateway = site.command("reader", "gateway", cap)
    site.others.append(subprocess.Popen(gateway, stdout=subprocess.PIPE, text=True))
    url = site.others[-1].stdout.readline().split()[-1]
    mount.mkdir()
    options = "--cache-dir", site.root / "cache", "--vfs-cache-mode", "off" if control else "full"
    remote = "--config", "", "--webdav-url", url, "--webdav-vendor", "owncloud"
    rclone = "rclone", "mount", *remote, *options, ":webdav:", mount
    site.others.append(subprocess.Popen(rclone, stderr=subprocess.DEVNULL))
    try:
        need(within(10, (mount / "plate").exists), "rclone did not mount")
        (mount / "plate").read_text()
        site.shared("nas", "mount", "--settle", 0)
        unshared = site.run("nas", "unshare", "show", "--revoke")
    finally:
        subprocess.run(["umount", "-l", mount], check=False)
    return unshared.returncode == 2, f"`unshare` gave {said(unshared)}"


own_mounts()
main(trial)
