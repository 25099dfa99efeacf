#!/usr/bin/env python3
"""A mapping over zip:: with on_error=omit must not take refused keys for missing. The control has enough units."""

from harness import *


def test(s):
    shutil.make_archive(
        s.top / "show/a", "zip", fill(s.top / "keys", {it: os.urandom(2 << 20) for it in "012"})
    )
    s.show({})
    mapping = s.fsspec().get_mapper(f"zip::countdown://{s.count(99 if CONTROL else 5)}/a.zip")
    try:
        found = mapping.getitems(list("012"), on_error="omit")
    except (PermissionError, RuntimeError) as error:
        return not CONTROL, f"raised {error!r}"
    return len(found) == 3, f"no error, and {len(found)} of 3 keys"


main(test, peers=1)
