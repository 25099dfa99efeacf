#!/usr/bin/env python3
"""A portal is killed while a viewer stalls. After the restart, a viewer asks for the rest from a
little past what the first one got. The audit says that the file was delivered.

Control: the second range starts 2 MiB later.
"""

import urllib.request

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    def start() -> subprocess.Popen[bytes]:
        log = f"portal-{len(s.started)}"
        portal = s.spawn(s.line("agent-1", "portal", "--listen", f"{s.ip}:18080"), log)
        need(until(20, lambda: "http" in s.log(log)), "no portal")
        return portal

    def delivered() -> list[str]:
        rows = s.json("peer-1", "audit", link["id"])
        return [it["file"]["path"] for it in rows if it["action"] == "delivered"]

    s.show({"cut": os.urandom(32 << 20), "last": b"x"})
    portal = start()
    link = s.json("peer-1", "link", "show", "--portal", "agent-1", "--reads", 999)
    with urllib.request.urlopen(link["url"] + "cut") as reply:
        time.sleep(3)
        portal.kill()
        portal.wait()
        got = sum(map(len, iter(lambda: reply.read(1 << 20), b"")))
    start()
    rest = f"-fsr{got + (2 << 20 if CONTROL else 1)}-"
    s.system("curl", rest, "-o", os.devnull, link["url"] + "cut")
    s.system("curl", "-fs", link["url"] + "last")
    need(until(20, lambda: "last" in delivered()), "no row at all")
    return "cut" not in delivered(), f"byte {got} never left, and the rows are {delivered()}"


main(test, peers=1)
