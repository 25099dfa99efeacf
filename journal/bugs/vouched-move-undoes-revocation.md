# After a move with `--vouch`, the old machine can undo a revocation

## Found by

An independent tester of the core.

## How it showed

With grantor 3 down, grantor 1's home was moved and started with `--vouch`, as `status` advised. It and grantor 2 acknowledged a revocation, and went off.
The old machine and grantor 3 then elected a leader, and the capability was live again. The word that was asked for was true: the folder was as the grantor had left it.

## Cause

A start is safe because a majority without the mover, or every member, stores it. `--vouch` skips just that, so only grantor 2 knew.

## Why it has no fix

The old machine and grantor 3 hold, bit for bit, what they would hold if nothing had moved and grantor 2 had simply failed. In that case they must come back unaided.
Refusing `--vouch` to a moved home would close it, but a home cannot tell a move from a reboot, and a group that has lost a member for good would then have only a restore, which ends every capability.

So the word that `--vouch` asks for was too weak. It now also states that no other copy will run again, in the advice, the help and the manual. That is no fix for an operator who gives it wrongly, and it stays among the known issues.

## Test

`scripts/known-bugs/core/vouched-move-undoes-revocation.py`, as an expected failure.
