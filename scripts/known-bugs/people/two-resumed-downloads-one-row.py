"""Two viewers each download a file in two parts, at the same time. The audit gets one row.

Control: one after the other.
"""

from harness import *


def test(s):
    data = os.urandom(4 * MIB)
    s.share({"cut.bin": data})
    s.portal()
    url, link = s.link("--reads", 1000)
    begin, resume = ["-r", f"0-{2 * MIB - 1}"], ["-C", "-"]
    steps = [("a", begin), ("b", begin), ("a", resume), ("b", resume)]
    for name, how in sorted(steps, key=lambda it: it[0]) if CONTROL else steps:
        tool("curl", "-sf", *how, "-o", s.top / name, url + "cut.bin")
    need(all((s.top / name).read_bytes() == data for name in "ab"), "a download failed")
    until(4, lambda: len(s.delivered(link)) == 2)
    rows = len(s.delivered(link))
    return rows == 2, f"2 whole downloads; delivered rows: {rows}"


main(test)
