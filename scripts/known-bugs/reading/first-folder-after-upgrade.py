"""An old copy undoes another owner's fix, if it is the first to be shared after an upgrade from 0.4.

The real folder was moved, and the home has no bases, as 0.4 kept none. With --control it stays.
"""

from harness import CONTROL, run


def check(studio):
    one, two = "countdown share one --name show", "countdown share two --name show"
    studio.write("one", {"a/x": "flaw", "b/x": "1"})
    studio.sh("peer-2", "countdown mirror allow --everyone")
    studio.ok("peer-1", f"{one}; cp -a one two; cp -a one stick")
    studio.ok("peer-1", "countdown owners show --add peer-2; countdown mirror add show --to peer-2")
    studio.ok("peer-1", f"{one} --wait")
    studio.ok("peer-2", f"{two}; echo fix > two/a/x; {two} --wait")
    studio.ok("peer-1", f"cp -a two/. one/; {one}; echo 2 > one/b/x; {one} --wait")
    studio.ok("peer-1", "rm $COUNTDOWN_HOME/library/shares/show/bases")
    if not CONTROL:
        studio.ok("peer-1", "mv one moved")
    done = studio.sh("peer-1", "countdown share stick --name show")
    got = studio.read(studio.follow(), "a/x")
    return got == "fix", f"exit {done.returncode}, and the newest version has {got!r}"


run(check)
