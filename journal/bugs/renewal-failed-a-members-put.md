# A renewal of a member's leaf failed its `put`

Area: writes. State: fixed.

## Found by

It was among the known issues of release 0.6.

## How it showed

`put` exited with 4, "revoked", under a live grant.

## Cause

Only readers asked for their leaf again.

## Fix

After that refusal, `put` asks whether the capability still has a live leaf, and goes on under it. Unfinished files are sent again.

## Test

`writes::turns::a_members_put_outlasts_the_renewal_of_its_leaf_but_not_its_revocation` in `tests/cli`.
