#!/usr/bin/env python3
"""A copy's folder has a default ACL that names a colleague. `get --delete` runs in a user namespace that does
not map that user, as in a rootless container. Each updated file gets the mode 600, with exit 0 and no note,
so nobody else can read it.

Control: `get` runs outside a user namespace.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    def read_as_another(path: Path) -> bytes:
        line = ["cat", str(path)]
        return subprocess.run(
            line, user=1234, group=1234, extra_groups=[], capture_output=True
        ).stdout

    studio.top.chmod(0o755)
    studio.share({"plate": b"first"})
    cap, copy = studio.grant("--follow"), studio.top / "copy"
    copy.mkdir(0o755)
    subprocess.run(["setfacl", "-d", "-m", "u:1234:rx", copy], check=True)
    inside = [] if CONTROL else ["unshare", "--map-root-user"]
    get = [*inside, *studio.line("agent-1", "get", cap, copy, "--delete")]
    subprocess.run(get, check=True, capture_output=True)
    need(read_as_another(copy / "plate") == b"first", "the first version is closed")
    studio.share({"plate": b"second"})
    subprocess.run(get, check=True, capture_output=True)
    got = read_as_another(copy / "plate")
    return got == b"second", f"after the update, the colleague reads {got!r}"


main(test)
