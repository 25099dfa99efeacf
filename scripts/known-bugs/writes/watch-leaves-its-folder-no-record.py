#!/usr/bin/env python3
"""A tool removes a watched folder's record and changes no file, as `rsync -a --delete` does with nothing to
copy. A job then publishes a frame. After the watch has stopped, `share` leaves a deleted bid in the share.
In the control the tool spares the record."""

import shutil
import time

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(12)})
    s.ok("peer-1", "share", fill(show, {"bid": b"bid"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.ok("peer-1", "share", show, "--name", "show", "--wait")
    watch = s.watch("peer-1", show)
    time.sleep(1)
    if not CONTROL:
        shutil.rmtree(show / ".countdown")
    (show / "plates").chmod(0o775)
    time.sleep(3)
    job = fill(s.top / "job", {"sh/1": b"frame"})
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh", "--wait")
    watch.terminate()
    watch.wait(20)
    (show / "bid").unlink()
    done, got = s.run("peer-1", "share", show, "--name", "show"), s.newest("bid")
    return got != b"bid", f"`share`: {why(done)}; a reader of the bid gets {got!r}"


main(test, peers=2)
