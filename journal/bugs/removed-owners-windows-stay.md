# The windows that a removed owner added stay

Area: access. State: fixed.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

A co-owner ran `top-up --windows 15` on another owner's grant, and was removed. The job kept 16 windows, so its worst leak was 1,024 and not 64. The receipt was silent.

## Cause

Windows came after the rule that top-ups end with their giver, and `add_windows` noted no giver.

## Fix

[Format 10](../format-10.md) notes who added them, by the same test as for reads and leaves, and fills that from the audit trail at the switch. The ending lowers the number, and revokes the open windows beyond it, for each member of a team too. The job goes on under those that are left. Revoking the whole capability, as for spent reads, would punish a job for having been quick.

The receipt's row has no field for windows, and a released message cannot gain one. So a row with no reads and no leaves stands for them. It is sent only once they are taken back: windows that stay, as under `--keep-grants`, are not listed. There is no audit row for the lower number, as older programs could not read a new kind. Each revoked window has its own.

It changes how the log replays, so it holds from `finish-upgrade` on. Windows of an owner that was removed before that stay until the removal is repeated.

## Test

In the ledger's tests: `windows::the_windows_that_an_owner_added_go_with_it_and_the_others_stay`, for both endings, with a team, a renewal and an upgrade.
