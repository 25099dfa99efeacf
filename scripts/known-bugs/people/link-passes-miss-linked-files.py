"""The guide's link, with three passes, runs out in the guide's one `wget` if frames are held by symbolic links.

Control: the held frames are copies.
"""

from harness import *


def test(s):
    frame, folder = os.urandom(3 * MIB), s.top / "show/delivery"
    fill(folder, {"title.0000.dpx": frame})
    for n in range(1, 48):
        held = folder / f"title.{n:04}.dpx"
        held.write_bytes(frame) if CONTROL else held.symlink_to("title.0000.dpx")
    s.share({})
    s.portal()
    url, _ = s.link("--path", "delivery", "--passes", 3)
    done = guides_wget(url, s.top / "got")
    whole = sum(it.read_bytes() == frame for it in (s.top / "got").rglob("*.dpx"))
    return whole == 48, f"one wget under --passes 3: exit {done.returncode}, {whole} of 48 frames"


main(test)
