"""Frames that a small home has confirmed cannot be granted once their job has left.

A laptop that once published has no room for the whole share, but stores the frames of a job's
`share --path --wait`. The job's device then leaves. `grant --path` of those frames exits 6, though the
laptop serves them. `--control` gives the homes larger disks.
"""

import os

from harness import Site, main, own_mounts, said, system, within


def trial(site: Site, control: bool) -> tuple[bool, str]:
    size = "100m" if control else "40m"
    for device in "laptop", "nas":
        site.home(device).mkdir()
        system("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", site.home(device))
    site.group(["laptop", "nas", "node"])
    site.write("draft", {"script": "script"})
    site.shared("laptop", "draft")
    site.ok("laptop", "owners", "show", "--add", "nas")
    site.ok("laptop", "owners", "show", "--add", "node")
    site.write("show", {"plates/plate": os.urandom(25 << 20)})
    site.shared("nas", "show", "--path", "plates")
    grant = "grant", "show", "--to", "reader", "--reads", 1000
    earlier = site.ok("nas", *grant, "--follow")

    site.write("job", {"renders/frame": "rendered"})
    site.shared("node", "job", "--path", "renders", "--wait")
    site.ok("node", "leave")
    read = site.run("reader", "cat", earlier, "renders/frame").stdout
    granted = site.run("nas", *grant, "--path", "renders")
    is_right = within(10, lambda: site.run("nas", *grant, "--path", "renders").returncode == 0, 1)
    return is_right, f"an earlier grant reads {read!r}, and a new one gave {said(granted)}"


own_mounts()
main(trial)
