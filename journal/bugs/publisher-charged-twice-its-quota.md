# A publisher that has left a share can be charged for twice its quota

Area: access. State: fixed.

## Found by

The cost of [another fix](left-share-still-fills-a-quota.md).

## How it showed

A publisher with a quota of three leaves a share that has three capabilities. It can then grant three of its other share, and is charged for six. In release 0.6 too: yes.

## Cause

Up to one quota of the capabilities of shares that a device has left is not held against its others. That lasts until another owner grants or publishes the share.

## Fix

The allowance is gone. When a payer stops being an owner, the share passes to a device that has asked for it and has room: the remover, or else an owner that has granted the share to others. The upgrade does the same for shares that were left before.

If there is none, the publisher goes on paying. While its quota is full it may still revoke its own grants of that share, and the refusal says so. Another owner's next grant takes the rest over.

| Option | Verdict |
|---|---|
| Refuse, and no more | [Tried](handed-over-share-fills-quota.md). The publisher had nothing that it could revoke |
| Charge each grant to its issuer | Not built. Every revoked record would need a walk to its grant, and a co-owner with a small quota could no longer grant |
| Charge the remover even without room | Not built. Two members could then fill the grantors' memory in turns |
| **Pass the share on, or let the payer revoke** | Chosen |

## Cost

A publisher that leaves by itself, and has made all the grants, can be refused on its other shares until it revokes some. The default quota is a million.

## Test

`a_left_share_passes_to_the_remover_or_to_an_owner_that_has_granted_it_if_that_has_room` and `a_publisher_that_still_pays_for_a_share_that_it_left_can_make_room` in `crates/ledger/tests/ledger/quotas.rs`. The script took any fourth grant for the bug. The tests check what each device is charged.
