#!/usr/bin/env python3
"""`/latest/bids` is ignored, and a watch waits because of a stray link. `latest/bids` is written, and the watch sees it.
Then `latest` moves on and the stray link goes. The bids must stay out. The control has no stray link.
"""

from harness import CONTROL, fill, main, need, until


def test(s):
    files = {"plates/1": b"plate", "sh1/f": b"f", "v3/comp": b"3", "v4/comp": b"4"}
    folder = fill(s.top / "show", files | {".countdownignore": b"**/tmp/*\n/latest/bids\n"})
    (folder / "latest").symlink_to("v3")
    s.watch("peer-1", folder)
    cap = s.grant("peer-1", "--follow")

    def wait_for(words):
        until(6, lambda: words in s.log("watch-peer-1"))

    if not CONTROL:
        (folder / "sh1/tmp").symlink_to("../plates")
        wait_for("`plates/1`")
    fill(folder, {"latest/bids": b"secret"})
    wait_for("`v3/bids`")
    s.system("ln", "-sfn", "v4", folder / "latest")
    (folder / "sh1/tmp").unlink(missing_ok=True)
    fill(folder, {"sh1/last": b"last"})
    need(until(15, lambda: s.cat(cap, "sh1/last").stdout), "the watch does not go on")
    read = s.cat(cap, "v3/bids").stdout
    return not read, f"a holder reads {read!r} from `v3/bids`"


main(test, peers=1)
