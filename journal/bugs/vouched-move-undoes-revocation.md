# After a move with `--vouch`, the old machine can undo a revocation

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

With grantor 3 down, grantor 1's home was moved and started with `--vouch`, as `status` advised. It and grantor 2 acknowledged a revocation, and went off.
The old machine and grantor 3 then elected a leader, and the capability was live again. The word that was asked for was true: the folder was as the grantor had left it.

## Cause

A start is safe because a majority without the mover, or every member, stores it. `--vouch` skips just that, so only grantor 2 knew.

## Fix

At first there was none. The old machine and grantor 3 hold, bit for bit, what they would hold if nothing had moved and grantor 2 had simply failed, and
in that case they must come back unaided. Release 0.5 only added to the operator's word that no other copy would run again. Replacing the moved grantor by a
new key did not help either, as neither of the two heard of that.

The way out is to change what the old machine holds. `--vouch` now counts only once the last witness is gone: see [vouching](../vouching.md).

## Test

`tests/cli/moved_grantors.rs` plays both histories on real processes. `crates/grantor/tests/group/moved.rs` has each kind of proof, and the recovery model
has the old rule as `VouchesAnywhere`.
