#!/usr/bin/env python3
"""The portal's unit expects exit 4 once "the device was removed from its group", as from a peer and a relay.
In the control the device runs `serve`."""

from harness import main, within


def trial(s, control):
    s.group([], ["web"])
    s.start("web", "serve" if control else "portal", "--listen", s.address())
    s.ok("admin", "remove", "web")
    code = within(45, s.running["web"].poll)
    return code == 4, f"after the removal its exit code is {code}"


main(trial)
