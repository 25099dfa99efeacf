"""A link names all frames of a sequence by the range 0-999999. One viewer pauses in its checksums.

Another viewer of the link must still get its page, as the portal's memory is nearly all free.
Control: the range is that of the 12,000 frames that exist.
"""

from harness import CONTROL, Studio, ask, main, need, tool

STEM = "plates/reel7_sh010_main_plate_v003"


def test(s: Studio) -> tuple[bool, str]:
    s.share({f"{STEM}.{it:06}.exr": b"" for it in range(12000)})
    s.portal()
    frames = f"{STEM}.######.exr@0-{11999 if CONTROL else 999999}"
    url, _ = s.link("--path", frames, "--reads", 1000)
    with ask(url + "plates/?b3sums", buffer=4096) as paused:
        need(paused.status == 200, "no checksums")
        status = tool("curl", "-s", "-o", s.top / "page", "-w", "%{http_code}", url).stdout
    return status == b"200", f"the other viewer's page gets {status.decode()}"


main(test)
