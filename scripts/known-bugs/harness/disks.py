"""Disks that ignore case, go away or lose power."""

import shutil
from pathlib import Path

from .play import system
from .studio import Studio


def exfat(studio: Studio) -> Path:
    """A new disk that ignores case. It goes with the script's mount namespace."""
    image, place = studio.top / "exfat.img", studio.top / "exfat"
    place.mkdir()
    system("truncate", "-s", "64M", image)
    system("mkfs.exfat", image)
    device = system("losetup", "--find", "--show", image).strip()
    try:
        system("mount.exfat-fuse", device, place)
    finally:
        # A device that is in use is only marked, and is freed when its last user ends.
        system("losetup", "--detach", device)
    return place


def new_disk(s: Studio, name: str) -> Path:
    """The image of a small ext4 disk."""
    image = s.top / f"{name}.img"
    system("truncate", "-s", "100M", image)
    system("mkfs.ext4", "-q", image)
    system("debugfs", "-w", "-R", "rmdir lost+found", image)
    return image


def move_home_to_a_disk(s: Studio, device: str) -> Path:
    home = s.homes / device
    saved = shutil.move(home, s.top / "saved")
    shutil.copytree(saved, s.mount(home, "-o", "loop", new_disk(s, "home")), dirs_exist_ok=True)
    return home
