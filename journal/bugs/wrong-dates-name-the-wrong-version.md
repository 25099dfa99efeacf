# After a wrong clock or a restore, a time names an earlier version

Area: command. State: fixed.

## Found by

Independent testers of the operator's tools, and from other tools.

## How it shows

After one version is dated in the future, every later time means the version before it. After a restore, every time since the backup means the backup's version. `revert --to 2h` then undoes all work since, with exit 0.

## Cause

The group chooses the version before the first later date. That errs early, which is safe for `prune` and for nothing else. A version that is taken up after a restore gets the date of that day.

## Fix

`revert`, `tag` and `grant` read the dates of the later versions, and refuse a time that those cannot place. See [A time names one version](../a-time-names-one-version.md).

## Test

`a_later_version_with_an_earlier_date_puts_the_choice_in_doubt` in `src/commands/typed_time.rs`, and `tests/cli/restore/gaps.rs`.
