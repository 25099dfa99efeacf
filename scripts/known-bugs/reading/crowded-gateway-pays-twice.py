"""With no disk cache, slow readers of a gateway whose blocks outgrow its memory use up a whole pass.

With --control the gateway has its disk cache.
"""

import http.client
import os
from urllib.parse import urlparse

from harness import CONTROL, need, run, within

SIZE, SIP = 8 << 20, 64 << 10


def begin(url, name):
    connection = http.client.HTTPConnection(url.netloc)
    connection.request("GET", url.path + name)
    return connection.getresponse()


def check(studio):
    clips = {f"{n}-clip": os.urandom(SIZE) for n in range(24)}
    studio.write("show", clips)
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.ok("peer-1", "countdown grant show --to agent-1 --passes 1")
    options = "--cache-mib 8" + ("" if CONTROL else " --disk-cache 0")
    studio.start("agent-1", f"countdown gateway {cap} {options} 2>gateway.log", "url")
    need(within(20, lambda: studio.text("url").endswith("\n")), "no gateway")
    replies = {name: begin(urlparse(studio.text("url").strip()), name) for name in clips}
    for start in range(0, SIZE, SIP):
        for name, reply in replies.items():
            piece = reply.read(SIP)
            if len(piece) < SIP:
                need("used up" in studio.text("gateway.log"), studio.text("gateway.log"))
                return False, f"the count was used up with {start / SIZE:.0%} of {name} read"
            need(piece == clips[name][start : start + SIP], f"{name} differs")
    return True, "every clip was read"


run(check)
