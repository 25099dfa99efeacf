#!/usr/bin/env python3
"""`revoke --share --path` with a path that matches nothing must not succeed, whoever may run it.

An administrator that is no owner types `sh10` for `sh010`. In the control the owner does."""

from harness import main, said


def trial(s, control):
    s.members("reader", serving=["nas"])
    s.share("nas", "reel", {"sh010/a": "secret"})
    cap = s.ok("nas", "grant", "reel", "--to", "reader", "--path", "sh010", "--reads", 100)
    done = s.run(
        "nas" if control else "admin", "revoke", "--share", "reel", "--path", "sh10", "--wait"
    )
    read = s.run("reader", "cat", cap, "sh010/a")
    return (
        done.returncode != 0,
        f"`revoke` printed {done.stdout.strip()!r}, {said(done)}; then a read gave {read.stdout!r}",
    )


main(trial)
