"""Six shots have one small file each, and symbolic links to each other. The link has three passes.

The guide's wget walks every route between the shots, which are 1,956, and uses the count up before
it has the movie beside them. Control: no symbolic links. Needs CHECKOUT, for the guide.
"""

import itertools

from harness import CONTROL, Studio, fetch, fill, guides_wget, main

SHOTS = [f"sh{it}" for it in range(6)]


def test(s: Studio) -> tuple[bool, str]:
    folder = fill(s.top / "show/delivery", {f"{it}/notes.txt": it.encode() for it in SHOTS})
    if not CONTROL:
        for shot, other in itertools.permutations(SHOTS, 2):
            (folder / shot / f"see-{other}").symlink_to(f"../{other}")
    fill(folder, {"web/final/v001/h264/cut.mp4": b"movie"})
    s.share({})
    s.portal()
    url, _ = s.link("--path", "delivery", "--passes", 3)
    done = guides_wget(url, s.top / "got")
    has_movie = (s.top / "got/delivery/web/final/v001/h264/cut.mp4").exists()
    saw = (
        f"wget exits {done.returncode}; has the movie: {has_movie}; the link gives {fetch(url)[0]}"
    )
    return has_movie, saw


main(test)
