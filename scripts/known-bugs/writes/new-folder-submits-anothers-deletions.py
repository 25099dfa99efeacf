#!/usr/bin/env python3
"""An artist deletes her copy, makes a new folder there for a file of her own, and fetches one plate into
it. `submit` tells her to add `--delete`, which deletes the seven plates that this folder never had, with
exit 0. In the control she fetches before she saves her file."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, _ = s.artists()
    shutil.rmtree(ana)
    own = {"plates/own": b"hers"}
    s.ok("agent-1", "get", "show", ana if CONTROL else fill(ana, own), "--path", "plates/0")
    done = s.run("agent-1", "submit", fill(ana, own), "--delete")
    return "1" in s.listed(), f"`submit`: {why(done)}; the share has {s.listed()}"


main(test)
