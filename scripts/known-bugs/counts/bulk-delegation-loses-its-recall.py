"""A delegation to many holders is undone again and again, as a healthy peer takes a new reserve meanwhile.

The parent has enough left, but is being read. Control: the same reads go to 500 holders, in one entry.
"""

import time

from harness import CONTROL, Reader, main, why


def test(s):
    s.share("peer-1")
    holders = 500 if CONTROL else 4_000
    many = "--to-from", s.crowd(holders), "--reads", 20_000 // holders
    for _ in range(3):
        parent = s.ok(
            "peer-1", "grant", "show", "--to", "agent-1", "--reads", 20_700, "--leaves", "5k"
        )
        reader = Reader(s, "agent-1", parent).keep_reading(250)
        while reader.served() < 580:
            time.sleep(0.002)
        done = s.run("agent-1", "delegate", parent, *many)
        reader.stop()
        undone = sum(it["state"] == "revoked" for it in s.json("admin", "tree", parent))
        if done.returncode and undone:
            return (
                False,
                f"20,120 reads were left; {undone} children were made and undone; {why(done)}",
            )
    return True, f"no delegation was undone and refused; the last: {why(done)}"


main(test)
