#!/usr/bin/env python3
"""A share has the folders `Tex` and `tex`. `mirror export` onto exFAT joins them, and exits with 0 and no word.
`get` refuses such twins. The control exports onto a disk that tells them apart."""

from harness import CONTROL, Studio, main, said
from harness.disks import exfat
from harness.studio_steps import add_mirror


def test(s: Studio) -> tuple[bool, str]:
    s.show({"Tex/skin.tx": b"skin", "tex/eye.tx": b"eye"})
    add_mirror(s)
    out = (s.top if CONTROL else exfat(s)) / "out"
    done = s.run("peer-2", "mirror", "export", "show", out)
    names = sorted(str(it.relative_to(out)) for it in out.rglob("*.tx"))
    return bool(done.returncode) or names == [
        "Tex/skin.tx",
        "tex/eye.tx",
    ], f"it wrote {names}; {said(done)}"


main(test, peers=2)
