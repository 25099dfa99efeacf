# One `mirror verify` stopped the mirror of a busy share for good

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Under a watch that published faster than the mirror could hash the share, the mirror completed no further version, and the command never returned.

## Cause

Each publication was taken for a new request, which starts the pass over.

## Fix

Only a new request does.

## Cost and limits

The mirror takes no new version during the pass. A `share --wait` or a `prune` still starts it over, as the ledger ignores reports from before those.

## Test

`a_new_version_does_not_make_a_verification_start_over` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
