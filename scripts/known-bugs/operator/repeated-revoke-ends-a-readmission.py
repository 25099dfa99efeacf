"""A repeat of an old `revoke LEAF` shuts out a member that was admitted again since.

That happens once the team's grant has been renewed. Until then the repeat does nothing.

Control: the grant is not renewed.
"""

from harness import *


def trial(s: Site, control: bool) -> tuple[bool, str]:
    s.group(["ann"])
    s.write("show", {"plate": "plate"})
    s.shared("ann", "show")
    s.ok("admin", "team", "add", "farm")
    s.ok("admin", "team", "member", "farm", "reader")
    cap = s.ok("ann", "grant", "show", "--to", "team:farm", "--reads", 100)
    s.ok("reader", "cat", cap, "plate")
    leaf = s.ok("ann", "tree", cap).splitlines()[-1].split()[1]
    s.ok("ann", "revoke", leaf)
    s.ok("admin", "team", "member", "farm", "reader", "--remove")
    s.ok("admin", "team", "member", "farm", "reader")
    if not control:
        cap = s.ok("ann", "renew", cap)
    s.ok("reader", "cat", cap, "plate")
    receipt = s.ok("ann", "revoke", leaf, "--wait")
    read = s.run("reader", "cat", cap, "plate")
    return read.returncode == 0, f"the repeat says {receipt!r}, and a read gives {said(read)}"


main(trial)
