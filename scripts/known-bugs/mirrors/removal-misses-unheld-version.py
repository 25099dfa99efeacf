#!/usr/bin/env python3
"""The receipt of `remove` must name a newest version that no peer holds whole.

A server publishes a file while its mirror is off, and a job then adds a frame with `--path`. The
server is lost. Its removal says nothing of the version, `grant` exits 0, and the holder's `get`
exits 6.

In the control no job publishes. The receipt then names the version, and the grant is refused.
"""

import signal

from harness import Site, Verdict, main, said


def trial(s: Site, control: bool) -> Verdict:
    s.group("nas", "job", "mirror")
    s.write("show", {"sh010/plate": "one", "sh020/plate": "two"})
    s.share("nas", "show")
    s.ok("admin", "owners", "show", "--add", "admin", "job")
    s.ok("admin", "mirror", "add", "show", "--to", "mirror")
    s.stop("mirror")
    s.write("show", {"sh010/cut": "only on the server"})
    s.share("nas", "show", "--allow-unmirrored")
    if not control:
        s.write("task", {"sh020/render": "three"})
        s.share("job", "task", "--path", "sh020", "--allow-unmirrored")
    s.stop("nas", how=signal.SIGKILL)
    s.start("mirror")
    receipt = s.ok("admin", "remove", "nas", "--destroyed", "--transfer-to", "admin")
    is_named = "no peer holds all" in receipt
    grant = s.run("admin", "grant", "show", "--to", "reader", "--reads", 100)
    seen = f"the receipt names the version: {is_named}; `grant` exits {grant.returncode}"
    if grant.returncode == 0:
        seen += f"; get: {said(s.run('reader', 'get', grant.stdout.strip(), s.root / 'copy'))}"
    return is_named and grant.returncode == 6, seen


main(trial)
