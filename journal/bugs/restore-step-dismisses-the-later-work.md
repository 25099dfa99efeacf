# Removing the lost server after a restore dismissed the mirror with its later work

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A lost server had two mirrors, and only one had its work since the backup. Both were trusted. Removing the server dismissed that one, and `mirror list` showed one complete mirror and no later work.

## Cause

A leaver's mirror stays only if no other peer has the newest version. After a restore, the ledger judged that by the backup's newest version.

## Fix

Until an owner has shared again, no peer is known to have the newest version, so each full mirror stays, and the receipt names it. The cost: a mirror that should have gone with the leaver needs `mirror remove`. The restore had to trust it first.

## Test

`a_mirror_outlasts_its_giver_while_it_may_have_later_work` in `crates/ledger/tests/ledger/restores.rs`.

## Limits

Removing a share's last owner with no heir still closes the share and dismisses all its mirrors, which keep their files. The steps of a restore now say to name an heir for a lost server.
