# Other owners could use up the quota of a publisher that had left their share

Area: access. State: fixed.

## Found by

A reader of the journal. A test of the ledger then showed it.

## How it showed

A device published a share, and left it to another owner. That owner's grants filled its quota, so it could grant none of its other shares, and could revoke nothing to make room.

## Cause

A share is charged to the device that published its newest version, owner or not.

## Fix

The next owner that grants such a share takes over its charges, if it has room. It has asked for that by granting.

The first fix did not hold up to one quota of such capabilities against the publisher's other shares. So one device could be charged for twice its quota, which broke a promised limit. Dropping that rule [brought the refusal back](left-share-still-fills-a-quota.md), so it applies until the takeover.
Charging a remaining owner at the handover was dropped. Anybody can be made an owner, and would get a burden that it had not asked for.

## Test

`a_share_that_its_publisher_no_longer_owns_cannot_use_up_the_quota_of_its_others` in `crates/ledger/tests/ledger/quotas.rs`.
The script of the open bug expected three capabilities between the two shares, as both were charged to the publisher. The test checks what each device is charged instead.

## Cost

Until format 9, a publisher could be [charged for twice its quota](publisher-charged-twice-its-quota.md).
