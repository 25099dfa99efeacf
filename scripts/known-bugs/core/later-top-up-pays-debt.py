#!/usr/bin/env python3
"""A later top-up must not pay for a removed owner's reads that were lost with a peer.

They rest on the killed mirror `m`, and the job reads on at the publisher. In the control `m` is back before the top-up."""

import urllib.request

from harness import SetUpFailed, main, within


def trial(s, control):
    s.members("con", "job", serving=["nas", "m"])
    s.share("nas", "reel", {str(n): f"a{n}" for n in range(60)})
    s.ok("m", "mirror", "allow", "nas")
    s.ok("nas", "mirror", "add", "reel", "--to", "m")
    s.ok("nas", "owners", "reel", "--add", "con")
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 12).split()[0]
    s.ok("con", "top-up", cap, "--reads", 100)
    url = s.start("job", "gateway", cap).split()[-1].rstrip("/")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for name in range(10):
        opener.open(f"{url}/{name}").read()
    s.kill("m", "job")
    out = lambda: s.lines("nas", "show", cap)[0]["outstanding"]
    if out() < 30:
        raise SetUpFailed(f"only {out()} units rest on the mirror")
    s.ok("admin", "remove", "con")
    back = lambda: (s.start("m"), within(10, lambda: out() == 0))
    read = lambda names: sum(s.run("job", "cat", cap, name).returncode == 0 for name in names)
    if control:
        back()
    s.ok("nas", "top-up", cap, "--reads", 40)
    got = read(range(20, 30))
    if not control:
        back()
    got += read(range(30, 55))
    return got == 35, f"after a top-up of 40 the job got {got} of 35 reads"


main(trial)
