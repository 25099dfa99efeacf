"""Steps that scripts take in the cluster of `countdown up`."""

from pathlib import Path

from .play import need, until
from .studio import Studio

# Enough other bytes that no deletion in a script halves the share.
BALLAST = {f"other/{n}": b"%04d" % n * 500 for n in range(20)}


def add_mirror(s: Studio, peer: str = "peer-2", *args: object) -> None:
    s.ok("peer-1", "mirror", "add", "show", "--to", peer, *args)


def await_mirrors(s: Studio, owner: str = "peer-1") -> None:
    def complete() -> bool:
        return all(it["state"] == "complete" for it in s.json(owner, "mirror", "list", "show"))

    need(until(30, complete), "the mirror did not catch up")


def mirrored_artists(s: Studio) -> tuple[Path, Path]:
    """Two artists with fetched copies of `plates`. `peer-1` receives, and `peer-2` is a full mirror."""
    copies = s.artists()
    add_mirror(s)
    return copies
