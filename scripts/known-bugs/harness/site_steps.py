"""Steps that scripts take in a group that is founded by hand. `nas` owns `show`, `ann` edits it, and `reader` reads it."""

import os
import shutil
from pathlib import Path

from .by_hand import Site
from .play import Verdict, places_of, said, until, why

FILES = {"a/1": "a1 one", "a/2": "a2 one", "b/1": "b1 one", "b/2": "b2 one", "top": "top one"}


def share_show(site: Site, *peers: str, others: tuple[str, ...] = ("reader",)) -> None:
    site.group(("nas", *peers), others)
    site.write("show", FILES)
    site.shared("nas", "show")


def let_ann_edit(site: Site) -> Path:
    """`nas` receives, and `ann` fetches the share into the folder `work`."""
    site.ok("nas", "receive", "show")
    site.ok("nas", "grant", "show", "--to", "ann", "--edit", "--reads", 1000, "--writes", 1000)
    site.ok("ann", "get", "show", site.root / "work", "--delete")
    return site.root / "work"


def submit(site: Site, files: dict, *options: str) -> None:
    site.ok("ann", "submit", site.write("work", files), *options)


def lose(site: Site, device: str, *options: str) -> str:
    """The device's machine is gone for good, and the administrator removes it."""
    site.kill(device)
    shutil.rmtree(site.home(device))
    return site.ok("admin", "remove", device, "--destroyed", *options)


def read(site: Site, cap: str, path: str) -> str:
    done = site.run("reader", "cat", cap, path)
    return why(done) if done.returncode else done.stdout


def read_version(site: Site, version: object, path: str, owner: str = "nas") -> str:
    """What a new grant of that version gives for the path, or how that fails."""
    terms = "--to", "reader", "--reads", 100, "--version", version, "--path", path
    granted = site.run(owner, "grant", "show", *terms)
    if granted.returncode:
        return f"`grant`: {why(granted)}"
    got = read(site, granted.stdout.strip(), path)
    site.ok(owner, "revoke", granted.stdout.strip())
    return got


def export_from_stores(site: Site, stores: Path, *options: str):
    """As docs/mirrors.md says for "only the store's disk is left". Gives the command's result and the files."""
    site.home("rescue").mkdir()
    (site.home("rescue") / "mirrors").symlink_to(stores)
    folder = site.root / "exported"
    done = site.run("rescue", "mirror", "export", "show", folder, *options)
    files = (
        it for it in sorted(folder.rglob("*")) if it.is_file() and ".countdown" not in it.parts
    )
    return done, {str(it.relative_to(folder)): it.read_text() for it in files}


def judge_consent(site: Site, folder: str) -> Verdict:
    """`m1` has allowed `nas` 1 MiB. `nas` publishes 5 MiB, and `m1` then denies it."""
    big, later = os.urandom(5 << 20), b"published after the denial"
    site.write(folder, {"top": big})
    site.share("nas", folder, "--wait")
    has_big = bool(places_of(big, site.home("m1")))
    denied = site.run("m1", "mirror", "deny", "nas")
    site.write(folder, {"top": later})
    site.shared("nas", folder, "--allow-shrink")
    has_later = bool(until(5, lambda: places_of(later, site.home("m1"))))
    saw = f"it stored 5 MiB: {has_big}; `deny` gave {said(denied)}; it copied on: {has_later}"
    return not (has_big or has_later), saw


def artists(site: Site) -> tuple[Path, Path]:
    """Gives the copies that `ann` and `bob` have fetched for editing."""
    site.ok("nas", "receive", "show")
    for name in "ann", "bob":
        site.ok("nas", "grant", "show", "--to", name, "--edit", "--reads", 9000, "--writes", 9000)
        site.ok(name, "get", "show", site.root / f"{name}-copy", "--delete")
    return site.root / "ann-copy", site.root / "bob-copy"
