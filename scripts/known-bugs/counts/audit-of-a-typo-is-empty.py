"""`audit` of a mistyped device, team or id exits 0 with no rows, as if nothing had been read.

docs/commands.md gives exit 3 for no such device. Control: the names are spelled right.
"""

from harness import CONTROL, NAMES, main


def test(s):
    s.share("peer-1")
    s.ok("admin", "team", "add", "contractor")
    s.ok("admin", "team", "member", "contractor", "agent-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "team:contractor", "--reads", 100)
    s.ok("agent-1", "cat", cap, NAMES[0])
    right = ["--device", "agent-1"], ["--team", "contractor"], [cap]
    wrong = ["--device", "agnet-1"], ["--team", "contracter"], [cap[::-1]]
    runs = {
        " ".join(it): s.run("admin", "--json", "audit", *it) for it in (right if CONTROL else wrong)
    }
    silent = [
        it
        for it, done in runs.items()
        if (done.returncode, done.stdout.strip(), done.stderr) == (0, "[]", "")
    ]
    return not silent, f"exit 0, no rows and no note for: {silent}"


main(test)
