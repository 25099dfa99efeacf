#!/usr/bin/env python3
"""A portal is killed while a viewer stalls, and the viewer then hangs up. After the restart, a viewer
asks for the rest from just past what the first one was sent. The audit says that the file was
delivered.

Control: the second range starts 2 MiB later.
"""

import socket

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
    with socket.create_connection((s.ip, 18080), timeout=20) as viewer:
        viewer.sendall(
            f"GET /{link['url'].split('/')[-2]}/cut HTTP/1.1\r\nHost: x\r\n\r\n".encode()
        )
        viewer.recv(1, socket.MSG_PEEK)
        time.sleep(3)
        portal.kill()
        portal.wait()
        # A peek makes no room for what the portal's kernel still holds.
        got = len(viewer.recv(32 << 20, socket.MSG_PEEK).partition(b"\r\n\r\n")[2])
    start()
    rest = f"-fsr{got + (2 << 20 if CONTROL else 1)}-"
    s.system("curl", rest, "-o", os.devnull, link["url"] + "cut")
    s.system("curl", "-fs", link["url"] + "last")
    need(until(20, lambda: "last" in delivered()), "no row at all")
    return "cut" not in delivered(), f"byte {got} never left, and the rows are {delivered()}"


main(test, peers=1)
