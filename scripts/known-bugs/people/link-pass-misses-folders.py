"""A link with one pass runs out in the guide's `wget` if there are many folders.

Control: the same files in 10 folders.
"""

from harness import *


def test(s):
    s.share({f"delivery/asset{n % 10 if CONTROL else n}/{n}.usd": b"%d" % n for n in range(500)})
    s.portal()
    url, _ = s.link("--path", "delivery", "--passes", 1)
    done = guides_wget(url, s.top / "got")
    got = len(list((s.top / "got").rglob("*.usd")))
    return got == 500, f"one wget under --passes 1: exit {done.returncode}, {got} of 500 files"


main(test)
