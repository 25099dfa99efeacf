#!/usr/bin/env python3
"""Writes journal/bugs/README.md, the index of bugs by state and area.

    scripts/index-bugs.py [--check]

Each bug's file starts with its title, a blank line, and a line such as `Area: mount. State: fixed.`
The script fails if a file does not, or if the open bugs are not just those that
docs/known-issues.md links to. With --check it writes nothing, and also fails if the index is stale.
"""

import argparse
import re
import sys
from pathlib import Path
from typing import NamedTuple

ROOT = Path(__file__).resolve().parent.parent
INDEX = ROOT / "journal/bugs/README.md"
KNOWN_ISSUES = ROOT / "docs/known-issues.md"

AREAS = {
    "access": "Grants, roles and revocation",
    "counts": "Counts, windows and refills",
    "grantors": "Grantors",
    "restore": "Backups and restores",
    "network": "Connections and relays",
    "publishing": "Publishing and excludes",
    "watching": "Watching, and finished files",
    "mirrors": "Full mirrors",
    "on-demand": "On-demand mirrors",
    "pruning": "Pruning and unsharing",
    "serving": "Serving peers",
    "reading": "The client, and its choice of a peer",
    "get": "Downloads",
    "mount": "The mount, and `run`",
    "gateway": "The gateway",
    "python": "Python",
    "writes": "Writes",
    "people": "Teams and links",
    "command": "The command line",
    "testing": "The simulation and the lab",
}
STATES = {"open": "Open", "limit": "Limits", "fixed": "Fixed"}
HEAD = re.compile(rf"# (.+)\n\nArea: ({'|'.join(AREAS)})\. State: ({'|'.join(STATES)})\.\n")

INTRODUCTION = """\
# Bugs

There is one file for each bug that was found since release 0.4.
`scripts/index-bugs.py` writes this index from the area and state at the top of each file.
Those are model-labelled.

| State | Meaning |
|---|---|
| [Open](#open) | All or part of it remains, as a [known issue](../../docs/known-issues.md) |
| [Limit](#limits) | All or part of it remains, as a limit that the manual or changelog states |
| [Fixed](#fixed) | It no longer shows. Its file has the cost of the fix |
"""


class Bug(NamedTuple):
    file: str
    title: str
    area: str
    state: str


def read_bugs() -> tuple[list[Bug], list[str]]:
    """Returns the bugs that are labelled, and a fault for each file that is not."""
    bugs, faults = [], []
    for path in sorted(set(INDEX.parent.glob("*.md")) - {INDEX}):
        if head := HEAD.match(path.read_text()):
            bugs.append(Bug(path.name, *head.groups()))
        else:
            faults.append(
                f"line 3 of {path.name} must be `Area: AREA. State: STATE.`, "
                f"with one of {', '.join(AREAS)}, and one of {', '.join(STATES)}"
            )
    return bugs, faults


def compare_with_known_issues(bugs: list[Bug]) -> list[str]:
    """Returns a fault for each bug on whose state the known issues disagree."""
    linked = set(re.findall(r"journal/bugs/([\w-]+\.md)", KNOWN_ISSUES.read_text()))
    return [
        f"{bug.file} has the state `{bug.state}`, but {KNOWN_ISSUES.name} "
        + ("links to it" if bug.file in linked else "has no link to it")
        for bug in bugs
        if (bug.state == "open") != (bug.file in linked)
    ]


def render(bugs: list[Bug]) -> str:
    """Lists a bug to a line, with no totals, so that separate changes merge."""
    page = INTRODUCTION
    for state, state_heading in STATES.items():
        page += f"\n## {state_heading}\n"
        for area, area_heading in AREAS.items():
            if found := [bug for bug in bugs if (bug.state, bug.area) == (state, area)]:
                page += f"\n### {area_heading}\n\n"
                page += "".join(f"- [{bug.title}]({bug.file})\n" for bug in found)
    return page


def main() -> int:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--check", action="store_true")
    only_checks = parser.parse_args().check

    bugs, faults = read_bugs()
    faults += compare_with_known_issues(bugs)
    if not only_checks:
        INDEX.write_text(render(bugs))
    elif not INDEX.exists() or INDEX.read_text() != render(bugs):
        faults.append("journal/bugs/README.md is stale; run scripts/index-bugs.py")
    for fault in faults:
        print(f"error: {fault}", file=sys.stderr)
    print(", ".join(f"{state}: {sum(bug.state == state for bug in bugs)}" for state in STATES))
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
