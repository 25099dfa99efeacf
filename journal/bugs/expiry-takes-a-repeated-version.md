# The group forgets that a mirror holds a version which repeats an expired one

Area: pruning. State: open.

## Found by

An independent tester of the known issues.

## How it shows

A mirror is off while a take of over a week ago is put back, as version 3. After 1,024 more versions, version 3 cannot be granted. `prune --keep-within 1d` then said that it stays, and deleted its only copy.

## Cause

The ledger has the mirror's copy under the number of version 1, and `Ledger::hold` expires it by that number.

## Fix

The loss is mended. A mirror keeps every version since the last prune's cut, by the share's history and not by the ledger's list of held versions. See [Deleting needs proof](../deleting-needs-proof.md). So `mirror export --version` still has the files.

The grant is still refused. A mirror can report an earlier version only while a tag or a capability names it, and neither can be made for one that the ledger does not count as held. So the rest needs another rule for replaying the log: `hold` must spare each root that an unexpired version in `changes` has. That was not built.

## Test

`scripts/known-bugs/mirrors/expiry-takes-a-repeated-version.py` is expected to fail. It takes minutes, so it is played only when it is named. `every_prune_by_age_leaves_the_takes_that_no_mirror_has_however_many_they_are` in `tests/cli/pruning/replaced_files.rs` shows that a prune keeps the versions which that list lacks.
