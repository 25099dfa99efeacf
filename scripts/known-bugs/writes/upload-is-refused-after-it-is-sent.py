#!/usr/bin/env python3
"""An upload link's folder does not exist yet, and an upload needs all of the count but for that folder.

The portal takes every byte, and then refuses it. It is to be refused before it is sent.

Control: the folder exists.
"""

import json
import urllib.error
import urllib.request

from harness import CONTROL, IP, Studio, Verdict, main, need

PIECES = 3


def request(method: str, url: str, body: bytes = b"") -> tuple[int, bytes]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, body, method=method)) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def test(s: Studio) -> Verdict:
    if CONTROL:
        s.show({"inbox/readme": b"uploads go here"})
    s.receiving()
    s.spawn(s.line("agent-1", "portal", "--listen", f"{IP}:8900"), "portal")
    s.await_words("portal", "8900")
    link = "link", "show", "--portal", "agent-1", "--path", "inbox", "--writes", PIECES + 2
    url = s.json("peer-1", *link)["url"]
    status, body = request("POST", url, json.dumps([["cut.mov", PIECES << 20]]).encode())
    if status != 200:
        return status == 403, f"it was refused at once, with {status}"
    url += "?upload=" + json.loads(body)["upload"]
    for piece in range(PIECES):
        need(
            request("PUT", f"{url}&piece={piece}", bytes([piece + 1]) * (1 << 20))[0] == 200,
            "a piece was refused",
        )
    status, body = request("POST", url)
    return status == 200, f"every piece was taken, and the delivery got {status} {body[:100]!r}"


main(test)
