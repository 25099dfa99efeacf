"""With no disk cache, slow readers of a mount whose blocks outgrow its memory use up a whole pass.

With --control the mount has its disk cache.
"""

import errno
import os

from harness import CONTROL, need, run

SIZE, SIP = 8 << 20, 64 << 10


def check(studio):
    clips = {f"{n}-clip": os.urandom(SIZE) for n in range(24)}
    studio.write("show", clips)
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.ok("peer-1", "countdown grant show --to agent-1 --passes 1")
    options = "--cache-mib 8" + ("" if CONTROL else " --disk-cache 0")
    studio.ok("agent-1", f"countdown mount {cap} m {options}")
    files = {name: os.open(f"m/{name}", os.O_RDONLY) for name in clips}
    try:
        for start in range(0, SIZE, SIP):
            for name, file in files.items():
                need(os.read(file, SIP) == clips[name][start : start + SIP], f"{name} differs")
        return True, "every clip was read"
    except OSError as error:
        need(error.errno == errno.EDQUOT, error)
        return False, f"the count was used up with {start / SIZE:.0%} of {name} read"
    finally:
        studio.sh("agent-1", "umount -l m")


run(check)
