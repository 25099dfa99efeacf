#!/usr/bin/env python3
"""The group is restored, and a reader's home gets the new `group.json`. Its mount goes on serving cached
files, even once the device is removed. `unmount --check` exits with 0 if the job read only those.

Control: the device is removed with no restore.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    plate = studio.mount(studio.grant()) / "plate"
    need(plate.read_bytes() == b"plate", "no plate")
    if not CONTROL:
        studio.ok("admin", "grantor", "backup", studio.top / "backup")
        for node in json.loads((studio.homes / "cluster.json").read_text())["nodes"]:
            if node.get("pid"):
                os.kill(node["pid"], 9)
        founder, grantors = studio.ok("admin", "id"), []
        for number in 1, 2, 3:
            name, address = f"new-{number}", f"127.0.0.1:700{number}"
            grantors.append(f"{studio.ok(name, 'id')}@{address}")
            studio.spawn(
                studio.line(name, "grantor", "run", "--listen", address, "--founder", founder), name
            )
        studio.ok("admin", "grantor", "restore", studio.top / "backup", *grantors, "--trust-all")
        shutil.copy(studio.homes / "admin/group.json", studio.homes / "agent-1")
    studio.ok("admin", "remove", "agent-1")
    is_refused = until(10, lambda: subprocess.run(["cat", plate], capture_output=True).returncode)
    return (
        is_refused,
        f"the removed device's mount {'refuses' if is_refused else 'still serves'} the file",
    )


main(test)
