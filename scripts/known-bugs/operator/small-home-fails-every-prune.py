"""A former publisher with no room for its unasked copy fails every `prune`.

A laptop began the share, and the share then outgrew half of its free disk. The server and the appointed
mirror have all of it. `prune` exits 6 while the laptop runs. `--control` gives the laptop a larger disk.
"""

import os

from harness import Site, main, own_mounts, said, system


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.home("laptop").mkdir()
    size = "100m" if control else "40m"
    system("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "disk", site.home("laptop"))
    site.group(["laptop", "nas", "vault"])
    site.write("draft", {"script": "script", "cut": "first"})
    site.shared("laptop", "draft")
    site.ok("laptop", "owners", "show", "--add", "nas")
    site.fetch("nas", "show")
    site.write("show", {"plate": os.urandom(25 << 20)})
    site.shared("nas", "show")
    site.ok("nas", "mirror", "add", "show", "--to", "vault")
    site.write("show", {"cut": "second"})
    site.shared("nas", "show", "--wait")
    pruned = site.run("nas", "prune", "show", "--keep", 1)
    return pruned.returncode == 0, f"`prune` gave {said(pruned)}"


own_mounts()
main(trial)
