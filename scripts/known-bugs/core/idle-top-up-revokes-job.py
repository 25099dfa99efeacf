#!/usr/bin/env python3
"""Removing an owner must not revoke a job that has used none of the reads that this owner added.

The studio grants 40 reads, and `con` adds 1,000. The job reads 10 files, and spare units rest on its peer when `con` is
removed. In the control they have gone back first."""

import urllib.request

from harness import SetUpFailed, main, said, within


def trial(s, control):
    s.members("con", "job", serving=["nas"])
    s.share("nas", "reel", {f"f{n}": str(n) for n in range(20)})
    s.ok("nas", "owners", "reel", "--add", "con")
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 40).split()[0]
    s.ok("con", "top-up", cap, "--reads", 1000)
    url = s.start("job", "gateway", cap).split()[-1].rstrip("/")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for n in range(10):
        opener.open(f"{url}/f{n}").read()
    free = lambda: s.lines("nas", "show", cap)[0]["free"]
    if not within(30, lambda: (free() >= 1000) == control):
        raise SetUpFailed(f"{free()} units are free")
    receipt = s.ok("admin", "remove", "con")
    read = s.run("job", "cat", cap, "f15")
    return read.returncode == 0, f"after `{receipt}`, a read gives {said(read)}"


main(trial)
