"""`fsspec.generic.rsync` returns without an error though the count ran out midway.

With --control the count is enough.
"""

import os

from harness import CONTROL, run


def check(studio):
    studio.filesystem()
    import fsspec.generic

    studio.write("show", {f"d/{number}": os.urandom(9) for number in range(10)})
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow(reads=100 if CONTROL else 6)
    try:
        fsspec.generic.rsync(f"countdown://{cap}/d", os.path.abspath("copy"))
    except PermissionError as error:
        return not CONTROL, f"raised {error!r}"
    copied = len(os.listdir("copy"))
    return copied == 10, f"no error, and {copied} of 10 files"


run(check)
