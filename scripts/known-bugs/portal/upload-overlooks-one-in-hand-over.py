#!/usr/bin/env python3
"""A link has units for one of two uploads. The second visitor begins just as the first upload is handed over.

The portal accepts the second, takes all its bytes, and only then says that the link is used up.
docs/portal.md says that such an upload is refused before it is sent. A pause of the receiver widens the moment.
The control lets the first upload end before the second begins.
"""

import json
import signal
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, IP, Studio, main, need

PIECES, PIECE = 20, 1 << 20


def test(studio: Studio):
    studio.receiving()
    studio.spawn(studio.line("agent-1", "portal", "--listen", f"{IP}:18080"), "portal")
    studio.await_words("portal", "http")
    terms = "--portal", "agent-1", "--path", "inbox", "--writes", PIECES * 3 // 2
    url = next(it for it in studio.ok("peer-1", "link", "show", *terms).split() if "://" in it)

    def ask(method, query="", body=None):
        request = urllib.request.Request(
            url + query, body, {"accept": "application/json"}, method=method
        )
        try:
            return json.load(urllib.request.urlopen(request, timeout=40))
        except urllib.error.HTTPError as error:
            return {"status": error.code} | json.load(error)

    def begin():
        return ask("POST", body=json.dumps([["reel.mov", PIECES * PIECE]]).encode())

    def send(secret, byte):
        for piece in range(PIECES):
            ask("PUT", f"?upload={secret}&piece={piece}", byte * PIECE)

    first = need(begin().get("upload"), "the first upload is refused")
    send(first, b"a")
    with ThreadPoolExecutor() as visitors:
        studio.signal("peer-1", signal.SIGCONT if CONTROL else signal.SIGSTOP)
        handing_over = visitors.submit(ask, "POST", f"?upload={first}")
        if CONTROL:
            handing_over.result()
        time.sleep(1.5 if CONTROL else 0.3)
        beginning = visitors.submit(begin)
        time.sleep(0.3)
        studio.signal("peer-1", signal.SIGCONT)
        need("delivered" in handing_over.result(), f"the first upload: {handing_over.result()}")
    second = beginning.result().get("upload")
    if not second:
        return True, "the second upload was refused before it was sent"
    send(second, b"b")
    end = ask("POST", f"?upload={second}")
    return "delivered" in end, f"the second upload was accepted and sent whole, and then got {end}"


main(test)
