"""A pinned gateway is asked for a file that never changed, after its version was pruned.

It may serve or refuse, but not say that the file changed. With --control nothing is pruned.
"""

import re

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("w", {"same": "same", "edited": "1"})
    studio.ok("peer-1", "countdown share w --name show")
    studio.start("agent-1", f"countdown gateway {studio.follow()} --pin", "gateway.log")
    need(within(20, lambda: "http" in studio.text("gateway.log")), "no gateway")
    url = re.search(r"http\S+", studio.text("gateway.log"))[0].rstrip("/")
    need(studio.ok("agent-1", f"curl -s {url}/edited") == "1", "the first read failed")
    studio.write("w", {"edited": "22"})
    studio.ok("peer-1", "countdown share w --name show")
    if not CONTROL:
        studio.ok("peer-1", "countdown prune show --keep 1")
    ask = lambda: studio.ok("agent-1", f"curl -s {url}/same")
    return not within(3, lambda: "was replaced or deleted" in ask()), ask()


run(check)
