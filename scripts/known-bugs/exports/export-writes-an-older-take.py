#!/usr/bin/env python3
"""`mirror export --earlier-takes` writes an older take than the last one that the mirror has.

Take 1 is tagged, and take 2 is published. A mirror is appointed, and copies take 2 and then the tagged take 1.
Take 3 comes, and its file is lost. The export should write take 2, but writes take 1, and exits with 0. It goes by
the order in which the mirror stored the versions. In the control the mirror was appointed before take 2.
"""

from harness import need, places_of, said
from harness.by_hand import Site, main


def trial(site: Site, control: bool) -> tuple[bool, str]:
    def publish(take: str) -> None:
        site.write("show", {"comp/a": take})
        site.shared("nas", "show", "--wait")

    site.group(["nas", "first", "second"])
    site.write("show", {"comp/a": "take 1", "plates/1": "a plate"})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "first", *["second"] * control)
    site.ok("nas", "tag", "show", "review")
    publish("take 2")
    site.ok("nas", "mirror", "add", "show", "--to", "second")
    publish("take 3")
    site.stop_all()
    need(places_of(b"take 2", site.home("second")), "the mirror lacks take 2")
    for lost in places_of(b"take 3", site.home("second")):
        lost.unlink()
    done = site.run("second", "mirror", "export", "show", site.root / "exported", "--earlier-takes")
    written = (site.root / "exported/comp/a").read_text()
    return written == "take 2", f"the export has {written!r}, and gave {said(done)}"


main(trial)
