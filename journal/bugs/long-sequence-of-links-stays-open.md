# A long sequence of links cannot be revoked

Area: access. State: fixed.

## Found by

An [independent tester](../trying-access.md) of access and watches.

## How it showed

A cut of 5,000 links to a plate's frames was revoked by `--path`. The command said `too many paths in a scope`, printed no receipt, and left the plate's grant live. `access` failed alike.
With 3,000 links it worked, but took an administrator 30 s.

## Cause

Each target was a path of its own, and was looked up only after the one before.

## Fix

Numbered targets join into ranges, and 64 are looked up at once: 2 s for those 3,000. Both times are one run on a loaded machine.
Scattered targets could still be too many, and the command then exited with 2. Revoking them in parts was rejected, as a grant could be counted in each part's receipt. An independent tester of the known issues showed that the holder read on.
They are now revoked in parts. A receipt is an upper bound, so counting a wide grant's units twice keeps it true. `access` goes by the same parts, and counts each capability once.

## Test

`a_long_sequence_of_links_is_revoked_with_its_targets` and `links_to_more_places_than_a_scope_holds_are_revoked_in_parts` in `tests/cli`.
