# A late `receive`, `limit`, `invite` or removal undid a later command

Area: access. State: fixed.

## Found by

[The design of the fences](../commands-that-arrive-late.md), which left it.

## How it showed

Only in a test, which sends a command with an old floor. The leader applied it over the later one.

## Cause

Only the commands that give a role had a fence.

## Fix

A setting now yields to any later value of the same subject. An ending yields only to its own device's later gift.

Letting an ending yield to anybody's gift was not built. An owner that added itself in a loop could then hold off its own removal. So a late removal still wins over another device's addition, and a late `revoke --holder` over a later grant. Both only end access.

An invitation was at first a setting. Three existing tests then failed: in one, 6,144 invitations overflowed the fences, and some were refused as overloaded. Nobody knows a late invitation's secret, so its only harm is to replace another. It is now fenced just then, as an ending.

A late `grantor add` needs no fence. `grantor remove` bars a key for good, and an address is taken only if that key answers there.

## Test

`a_late_setting_or_ending_undoes_no_later_command_of_its_device` in `crates/grantor/tests/group/late.rs`.

## Cost

One more round trip for such a command, if its device has not heard from the group since the last election. `revoke CAP` has no fence.
