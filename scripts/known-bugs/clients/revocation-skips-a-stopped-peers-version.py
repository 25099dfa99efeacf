#!/usr/bin/env python3
"""A second owner moves the link `latest`, and the first owner's server is shut down. `revoke --path latest
--wait` exits with 0, but misses the grant that is pinned to the link's earlier target. It reads on once that
server is back.

Control: the server runs during the revocation.
"""

import signal

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"v1/plate": b"one", "v2/plate": b"two", "latest": "v1"})
    cap, copy = studio.grant("--path", "v1"), studio.top / "copy"
    studio.ok("peer-1", "owners", "show", "--add", "peer-2")
    own = studio.ok("peer-2", "grant", "show", "--to", "peer-2", "--passes", 1)
    studio.ok("peer-2", "get", own, copy)
    studio.ok("peer-2", "revoke", own, "--wait")
    studio.ok("peer-2", "share", fill(copy, {"latest": "v2"}), "--name", "show")
    nodes = json.loads((studio.homes / "cluster.json").read_text())["nodes"]
    server = next(it for it in nodes if it["name"] == "peer-1")
    if not CONTROL:
        os.kill(server["pid"], signal.SIGTERM)
        need(until(20, lambda: not Path(f"/proc/{server['pid']}/exe").exists()), "it did not stop")
    done = studio.run("admin", "revoke", "--share", "show", "--path", "latest", "--wait")
    if done.returncode == 6:
        return True, why(done)
    need(done.returncode == 0, why(done))
    if not CONTROL:
        studio.spawn(server["command"], "again")
    reads = until(8, lambda: studio.run("agent-1", "cat", cap, "v1/plate").stdout == b"one")
    return not reads, f"`revoke` exits 0, and the holder {'reads on' if reads else 'is refused'}"


main(test, peers=2)
