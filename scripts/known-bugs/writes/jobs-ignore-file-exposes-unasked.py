#!/usr/bin/env python3
"""A job's `.countdownignore` keeps a key out of its first `share --path`. When that line is lost,
the next `share` publishes the key without --allow-exposure. In the control the line stays."""

from harness import CONTROL, Studio, fill, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    job = fill(s.top / "job", {".countdownignore": b"*.key\n", "out/a": b"a", "out/x.key": b"key"})
    options = ("--name", "show", "--path", "out")
    s.ok("peer-1", "share", job, *options)
    need(s.newest("out/x.key") != b"key", "the key was never left out")
    fill(job, {".countdownignore": b"*.key\n" * CONTROL + b"*.tmp\n"})
    done = s.run("peer-1", "share", job, *options)
    got = s.newest("out/x.key")
    return got != b"key", f"`share`: {why(done)}; a reader gets {got!r}"


main(test, peers=1)
