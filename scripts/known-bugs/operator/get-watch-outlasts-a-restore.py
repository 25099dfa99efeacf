#!/usr/bin/env python3
"""Step 4 of a restore says that running servers and watches exit with 6 once their home has the new `group.json`.
A reader's `get --watch` and gateway must end, or at least the gateway must stop serving the dead capability.
In the control the capability is revoked instead."""

import urllib.request

from harness import GRANTORS, main, need, within


def fetch(url):
    try:
        return urllib.request.urlopen(url, timeout=3).read().decode()
    except OSError:
        return None


def trial(s, control):
    s.group(["nas"])
    s.shared("nas", s.write("main", {"cut": "final cut"}))
    cap = s.ok("nas", "grant", "show", "--to", "reader", "--reads", 1000, "--follow")
    watch = s.spawn("reader", "get", cap, s.root / "copy", "--watch")
    url = s.start("reader", "gateway", cap).split()[-1].rstrip("/") + "/cut"
    need(fetch(url) and within(10, (s.root / "copy/cut").exists), "nothing was read")
    s.ok("admin", "grantor", "backup", s.root / "backup")
    if control:
        s.ok("nas", "revoke", cap)
    else:
        s.kill(*GRANTORS)
        s.restore(s.root / "backup", ["nas", "reader"], "--trust-all")
        need(within(10, lambda: s.running["nas"].poll() == 6), "`serve` did not exit")
    is_right = within(25, lambda: watch.poll() is not None and not fetch(url), pause=1)
    return (
        is_right,
        f"`get --watch` has the exit code {watch.poll()}, and the gateway serves {fetch(url)!r}",
    )


main(trial)
