"""A Python lender's container is killed inside `countdown.delegate`, and its home is never used
again. Its loan stays live.

`--control` runs one more command in that home.
"""

import sys

from harness import CONTROL, Studio, Verdict, main, need, until

LENDER = """
import countdown, sys, time
cap, home, binary = sys.argv[1:]
with countdown.delegate(cap, "agent-2", reads=9, home=home, binary=binary) as loan:
    print("lent", loan, flush=True)
    time.sleep(60)
"""


def test(s: Studio) -> Verdict:
    s.show({"plate": b"plate"})
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 100)
    container = ["unshare", "--pid", "--fork", "--kill-child"]
    words = sys.executable, "-c", LENDER, cap, s.homes / "agent-1", s.binary
    lender = s.spawn([*container, *words], "lender")
    need(until(20, lambda: s.log("lender").startswith("lent")), f"no loan: {s.log('lender')}")
    loan = s.log("lender").split()[1]
    lender.kill()

    def is_revoked() -> bool:
        if CONTROL:
            s.ok("agent-1", "caps")
        return s.status(loan)["state"] == "revoked"

    has_ended = until(5, is_revoked)
    return has_ended, f"the loan is {s.status(loan)['state']}"


main(test)
