"""A mapping over `zip::` with `on_error="omit"` leaves out the keys that were refused.

With --control the count is enough.
"""

import os
import zipfile

from harness import CONTROL, run


def check(studio):
    studio.filesystem()
    import fsspec

    os.mkdir("show")
    with zipfile.ZipFile("show/a.zip", "w") as archive:
        for key in "012":
            archive.writestr(key, os.urandom(2 << 20))
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow(reads=99 if CONTROL else 5)
    mapping = fsspec.get_mapper(f"zip::countdown://{cap}/a.zip")
    try:
        found = mapping.getitems(list("012"), on_error="omit")
    except (PermissionError, RuntimeError) as error:
        return not CONTROL, f"raised {error!r}"
    return len(found) == 3, f"no error, and {len(found)} of 3 keys"


run(check)
