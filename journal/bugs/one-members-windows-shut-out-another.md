# One member's windows shut the others out

Area: counts. State: open.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

One member's windows take the leaves that a delegation counted for the other members. A coordinator delegates to a team of three with `--windows 16`, under a grant with the default limit on leaves. `delegate` finds room for the team and each member, and exits with 0. Nobody delegates or joins after that. One member runs a busy job, which opens windows by itself. The others' first reads are then denied with exit 4, also after that job has ended.

## Cause

From reading release 0.8. `open_windows` (`crates/ledger/src/granting/windows.rs`) takes the leaves that `leaves_needed_by` (`granting/issue.rs`) counted for the present members. It is close to [a known bug](second-delegation-denies-a-team.md), but needs no second delegation.

## Fix

None has been tried yet. The rule that a fix must keep:

> A delegation that exits with 0 keeps a leaf for each member that it counted.

## Test

`scripts/known-bugs/access/one-members-windows-shut-out-another.py` is expected to fail. It depends on timing, so a pass does not fail CI.
