# A time is taken for something else than its writer meant

Area: command. State: fixed.

## Found by

An independent tester who came from other tools, and one who followed leads.

## How it shows

- `prune --keep-within 6m` keeps six minutes. In restic and borg it keeps six months.
- A local time east of UTC, or a wrong year, lies in the future, and `prune` deletes all but the newest version.
- `revert --to 09:00:00` means nine hours ago.
- A time that is copied from `log` names the version before.
- From reading the parser: `[Asia/Tokyo]` after a date, and `+` before an age, were ignored.

## Cause

The parser took all that its library takes, and nothing compared the result with the present. `log` cuts a time to the second, and the choice went by milliseconds.

## Fix

[A time names one version](../a-time-names-one-version.md).

## Test

The tables in `src/commands/typed_time.rs`, `tests/cli/history/times.rs`, and `a_prune_by_age_keeps_the_version_of_that_time_and_says_which`.
