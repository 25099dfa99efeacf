# A publisher that has left a share can be charged for twice its quota

Area: access. State: open.

## Found by

The cost of [another fix](left-share-still-fills-a-quota.md).

## How it showed

A publisher with a quota of three leaves a share that has three capabilities. It can then grant three of its other share, and is charged for six. In release 0.6 too: yes.

## Cause

Up to one quota of the capabilities of shares that a device has left is not held against its others. That lasts until another owner grants or publishes the share.

## Fix

A share can be handed over with the whole quota in use. The ledger must then pass the limit, refuse the publisher's other grants, or burden an owner that did not ask for it. [Refusing was tried](handed-over-share-fills-quota.md), and left the publisher with nothing that it could revoke. Passing the limit does the least harm.

## Test

`scripts/known-bugs/sharing/publisher-charged-twice-its-quota.py` is expected to fail.
