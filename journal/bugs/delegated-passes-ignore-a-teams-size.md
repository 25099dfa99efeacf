# A delegated pass ignores a team's size

Area: counts. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

`delegate --to team:T --passes 1` allows for one member, so one crash of a peer uses the count up. A dispatcher that is no owner, and not in the team, is not told the team's size. It silently takes that for 1. Twelve members divide 600 files, and their peer is killed once.

## Cause

From reading release 0.8. `team_size` (`crates/ledger/src/views/team_views.rs`) hides the size from a device that is no owner, member or manager. `reads_for` (`src/commands/issue/wanted.rs`) then takes the number of passes. `leaves_needed_by` shows that device the size anyway.

## Fix

None has been tried yet. The rule that a fix must keep:

> A pass pays for one download and one crash, whoever issues it.

## Test

`scripts/known-bugs/access/delegated-passes-ignore-a-teams-size.py` is expected to fail. It depends on timing, so a pass does not fail CI.
