#!/usr/bin/env python3
"""A revocation by the path of a link must end the grants of its target, or fail.

The control names the target."""

from harness import main, said


def trial(s, control):
    s.members("job", serving=["nas"])
    folder = s.write("reel", {"v003/plate": "secret"})
    (folder / "latest").symlink_to("v003")
    s.ok("nas", "share", folder, "--name", "reel")
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--path", "v003", "--reads", 100)
    path = "v003" if control else "latest"
    done = s.run("nas", "revoke", "--share", "reel", "--path", path, "--wait")
    read = s.run("job", "cat", cap, "v003/plate")
    is_right = done.returncode != 0 or read.returncode == 4
    return is_right, f"`revoke` gives {said(done)}, and the job's read then {said(read)}"


main(trial)
