"""An owner's top-up of its own capability outlasts `owners --remove`, if release 0.6 took it.

The owner grants to a dispatcher, is delegated one read of that, and tops its own capability up.
It needs release 0.6 in OLD_PROGRAM. `--control` plays it all with the new program.
"""

import os

from harness import Site, main, need


def trial(site: Site, control: bool) -> tuple[bool, str]:
    if not control:
        site.program = need(os.environ.get("OLD_PROGRAM"), "name release 0.6 in OLD_PROGRAM")
    site.group(["nas"], others=("leaver", "dispatcher"))
    site.write("show", {"a": "a", "b": "b", "c": "c"})
    site.shared("nas", "show")
    site.ok("nas", "owners", "show", "--add", "leaver")
    grant = site.ok("leaver", "grant", "show", "--to", "dispatcher", "--reads", 1000)
    own = site.ok("dispatcher", "delegate", grant, "--to", "leaver", "--reads", 1)
    site.ok("leaver", "top-up", own, "--reads", 900)
    site.upgrade()
    site.leader()

    site.ok("nas", "owners", "show", "--remove", "leaver")
    codes = [site.run("leaver", "cat", own, name).returncode for name in "abc"]
    return codes.count(0) <= 1, f"the former owner's three reads exit with {codes}"


main(trial)
