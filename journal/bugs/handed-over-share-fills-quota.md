# Other owners could use up the quota of a publisher that had left their share

Area: access. State: open.

## Found by

A reader of the journal. A test of the ledger then showed it.

## How it showed

A device published a share, and left it to another owner. That owner's grants filled its quota, so it could grant none of its other shares, and could revoke nothing to make room.

## Cause

A share is charged to the device that published its newest version, owner or not.

## Fix

Up to one quota of such capabilities is not held against the shares that it still owns.

## Test

`a_share_that_its_publisher_no_longer_owns_cannot_use_up_the_quota_of_its_others` in `crates/ledger/tests/ledger/quotas.rs`.

## Tried and dropped

Charging a remaining owner. Anybody can be made an owner, and would get a burden that it had not asked for.

## Cost

One device can be charged for twice its quota, which breaks a promised limit and is a known issue: `scripts/known-bugs/sharing/publisher-charged-twice-its-quota.py`.
A share can be handed over with the whole quota in use, so the ledger must then pass the limit, stop the publisher's other grants, or revoke what is another owner's. The first does the least harm.
At the limit, a grant looks at each share that the publisher owns.
