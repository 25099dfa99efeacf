#!/usr/bin/env python3
"""Six folders link to each other, beside two ordinary links. One run of the guide's wget must not use up
three passes. The control has only the ordinary links."""

import itertools

from harness import *

GUIDE = Path(__file__).resolve().parents[3] / "docs/guides/delivery.md"
WANTED = ["web/final/v1/h264/cut.mp4", "plates/1.dpx", "v3/f"]


def test(s):
    shots = "123456"
    files = {f"{it}/notes": b"" for it in shots} | dict.fromkeys(WANTED, b"nine byte")
    out = fill(s.top / "show/out", files)
    (out / "latest").symlink_to("v3")
    (out / "v3/plates").symlink_to("../plates")
    for shot, other in [] if CONTROL else itertools.permutations(shots, 2):
        (out / shot / f"see-{other}").symlink_to(f"../{other}")
    s.show({})
    s.spawn(s.line("agent-2", "portal", "--listen", f"{s.ip}:18080"), "portal")
    need(until(60, lambda: "http://" in s.log("portal")), "no portal")
    link = s.json("peer-1", "link", "show", "--portal", "agent-2", "--path", "out", "--passes", 3)
    wget = next(it for it in GUIDE.read_text().splitlines() if it.startswith("wget "))
    done = subprocess.run(
        ["sh", "-c", f"{wget} --no-proxy -P got"],
        cwd=s.top,
        env=os.environ | {"URL": link["url"]},
        capture_output=True,
    )
    need((s.top / "got/out/1/notes").exists(), f"wget copied nothing: {why(done)}")
    lacks = [it for it in WANTED if not (s.top / "got/out" / it).exists()]
    view = s.json("peer-1", "show", link["id"])
    spent, count = view["served"], view["granted"]
    return not lacks and spent < count, f"wget spent {spent} of {count} units, and lacks {lacks}"


main(test, peers=1)
