# `prune --keep-within` deleted a version that repeated an earlier one

Area: pruning. State: fixed.

## Found by

[A newcomer](../a-newcomers-trial.md) saw that `versions` and `prune` count root hashes. That was harmless, but raised the question whether a prune could confuse a root with a number.

## How it showed

A mirror held versions 1 and 2. It was off while version 3 put back the files of version 1, and while 21 more were published. Version 3 could be granted and read. A prune by age said that version 3 "and all later ones stay", and deleted its files.

## Cause

The mirror held that root only as version 1. The ledger kept an earlier number only if one of the last 17 versions had its root. That is enough for `--keep`, but an age can reach further back.

## Fix

The ledger keeps the root of every recorded version from the first that stays. `--dry-run` asks for the same roots. Entries of earlier formats replay as before.

## Cost and limits

A prune by age reads one record for each version that it keeps. That was not timed. The check for a last copy still takes such a version for one that goes, so it can only refuse too much. `versions` lists it under its earlier number.

## Test

`a_prune_keeps_an_old_version_that_a_mirror_holds_under_an_earlier_number` in `crates/ledger/tests/ledger/held.rs`, and `a_prune_by_age_keeps_a_repeated_version_that_the_mirror_missed` in `tests/cli/history/tags.rs`.
