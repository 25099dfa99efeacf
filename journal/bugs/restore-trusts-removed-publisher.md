# A restore gave a removed device the shares that it published

Area: restore. State: fixed.

## Found by

An independent reader of the manual.

## How it showed

A device was removed after the backup. After a restore with no `--trust` it published and granted its share. As an owner it could also have granted itself what others published there later, or pruned the mirrors.

## Cause

The backup lacks the removal, and a share's publisher stayed its owner, trusted or not.

## Fix

Ownership has one rule: it stays only for those that are named. A share that is left with no owner goes to the administrator that restores, as it does at `remove`. The publisher is sent no readers until it publishes again. At first it was, which an independent tester of this fix found.

Refusing a restore that leaves out a publisher was the other option. It needs a further option for the removed one, and stops a recovery.

## Test

`a_publisher_that_is_not_named_loses_its_share_until_it_is_given_back` in `tests/cli/restore.rs`, and `a_restore_takes_a_share_from_each_untrusted_owner` in the ledger's tests, which had the old rule.
`serve_revives_no_ended_share_and_is_not_stopped_by_one_that_it_has_lost` now names its publisher.

## Cost

A restore by the steps of release 0.4 takes their shares from honest publishers too. It says so, and `owners --add` gives one back. If that device's `serve` has already run in the new group, the share must also be shared again.
