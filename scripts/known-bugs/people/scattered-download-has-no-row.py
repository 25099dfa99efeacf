"""A file that is fetched whole, in many ranges out of order, gets no `delivered` row.

Control: the same ranges in order.
"""

from harness import *


def test(s):
    data, step = os.urandom(40 * MIB), 32768
    s.share({"table.parquet": data})
    s.portal()
    url, link = s.link("--reads", 5000)
    places = list(range(0, len(data), step))
    if not CONTROL:
        random.Random(1).shuffle(places)
    for at in places:
        part = fetch(url + "table.parquet", {"Range": f"bytes={at}-{at + step - 1}"})
        need(part == (206, data[at : at + step]), "a range failed")
    rows = until(4, lambda: s.delivered(link))
    return len(
        rows
    ) == 1, f"every byte was sent, in {len(places)} ranges; delivered rows: {len(rows)}"


main(test)
