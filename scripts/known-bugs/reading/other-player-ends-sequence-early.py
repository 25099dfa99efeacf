"""A program that is built on ffmpeg makes a short clip of a sequence that is numbered by its folders.

One frame is refused on the mount, and it exits 0. With --control the program is named ffmpeg.
"""

import os

from harness import CONTROL, need, run, within


def check(studio):
    make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64 -frames:v 20 show/%02d/a.png"
    studio.ok("peer-1", f"for it in $(seq -w 20); do mkdir -p show/$it; done; {make}")
    studio.ok("peer-1", "countdown share show --name show; cp show/01/a.png show/09; mkdir m")
    cap = studio.ok("peer-1", "countdown grant show --to agent-1 --reads 1000")
    studio.start("agent-1", f"countdown mount {cap} m", "m.log")
    need(within(20, lambda: os.path.ismount("m")), "no mount")
    name = "ffmpeg" if CONTROL else "player"
    studio.ok("agent-1", f"ln -s $(command -v ffmpeg) {name}")
    done = studio.sh("agent-1", f"./{name} -nostdin -xerror -i m/%02d/a.png -f null -")
    studio.sh("agent-1", "umount -l m")
    return done.returncode != 0, f"exit {done.returncode}, though frame 9 of 20 is refused"


run(check)
