"""A team with no set limit refuses a device that an administrator invited, once another was added.

Control: the device is added before the invitation is made.
"""

from harness import *


def test(s):
    s.team("farm", *(["agent-1"] if CONTROL else []))
    invitation = s.ok("admin", "invite", "--team", "farm", "--uses", 20)
    s.ok("admin", "team", "member", "farm", "agent-1")
    failed = [done for n in range(20) if (done := s.join(f"node-{n}", invitation)).returncode]
    return (
        not failed,
        f"{20 - len(failed)} of 20 invited devices joined {' '.join(map(why, failed))}",
    )


main(test)
