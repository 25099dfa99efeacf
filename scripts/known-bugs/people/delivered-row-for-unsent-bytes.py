"""A viewer looks at the start of a file, hangs up, and reads its last 22 bytes, as a zip reader does.
The audit says that the file was delivered.

Control: it does not read the end.
"""

from harness import *


def test(s):
    s.share({"stills.zip": os.urandom(260_000)})
    s.portal()
    url, link = s.link("--reads", 100)
    with ask(url + "stills.zip", buffer=2048) as reply:
        got = len(reply.read(100))
        time.sleep(1)
        need(not s.delivered(link), "the kernel took the whole file")
    time.sleep(0.5)
    if not CONTROL:
        got += len(fetch(url + "stills.zip", {"Range": "bytes=-22"})[1])
    rows = until(3, lambda: s.delivered(link))
    return not rows, f"the viewer read {got} of 260000 bytes; delivered rows: {len(rows)}"


main(test)
