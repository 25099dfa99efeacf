#!/usr/bin/env python3
"""An owner withdraws more files than the group keeps traces of. One is then copied by hand into a
folder that has a record, or is shared with `--path` from an old copy that has only such files there.

Neither may return. In the control so few are withdrawn that each has a trace.
"""

import shutil

from harness import CONTROL, fill, main, need

WITHDRAWN = 4096 if CONTROL else 4098


def test(s):
    kept = {"a.exr": b"a" * 900}
    secrets = {f"secret/{it:04}": b"secret %d" % it for it in range(WITHDRAWN)}
    for name, files in ("recorded", kept), ("show", kept | secrets):
        s.ok("peer-1", "share", fill(s.top / name, files), "--name", "show")
    shutil.rmtree(s.top / "show/secret")
    s.ok("peer-1", "share", s.top / "show", "--name", "show", "--allow-shrink")

    def returns(path, folder, *options):
        need(s.cat(s.grant("peer-1"), path).returncode == 3, "the file was not withdrawn")
        fill(s.top / folder, {path: secrets[path]})
        s.run("peer-1", "share", s.top / folder, "--name", "show", *options)
        return s.cat(s.grant("peer-1"), path).stdout == secrets[path]

    # The traces are kept in the order of the paths, so the last files are those that have none.
    *_, one, other = sorted(secrets)
    fill(s.top / "old", kept)
    ways = [(one, "recorded"), (other, "old", "--path", "secret")]
    back = [way[1] for way in ways if returns(*way)]
    return not back, f"withdrawn files came back from the folders {back}"


main(test, peers=1)
