"""An owner overwrites a file, and a viewer's request waits for the next version, as it should.

The link is renewed before that version comes, and the request gets 502. Control: no renewal.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Studio, fetch, fill, main, need


def test(s: Studio) -> tuple[bool, str]:
    s.share({"notes": b"old"})
    s.portal()
    url, link = s.link("--follow", "--reads", 1000)
    statuses = []
    for turn in range(2, 6):
        need(fetch(url + "notes")[0] == 200, "no file")
        fill(s.top / "show", {"notes": b"new" * turn})
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(fetch, url + "notes")
            # Nothing shows that a request has begun to wait.
            time.sleep(0.1)
            if not CONTROL:
                link = s.ok("admin", "renew", link)
            s.share({})
            statuses.append(waiting.result()[0])
    return statuses.count(502) < 3, f"four such requests get {statuses}"


main(test)
