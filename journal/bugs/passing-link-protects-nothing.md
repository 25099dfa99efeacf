# A file behind an excluded link that came and went is published

Area: publishing. State: open.

## Found by

The authors of the rules for publishing, by reading the code. Release 0.6 has it too.

## How it showed

`/latest/bids` is excluded. A program links `latest` to `v1`, writes `latest/bids`, and removes the link, all while no watch runs. `share` publishes `v1/bids`.

## Cause

Only a run that sees the link can know what the pattern named.

## Fix

None is possible. The folder is then just as if `v1/bids` had been written by that name. `--exclude` refuses a pattern that leads through a link at that time.

## Test

`scripts/known-bugs/writes/passing-link-protects-nothing.py` is expected to fail.
