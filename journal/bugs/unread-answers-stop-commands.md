# A member that did not read took memory, and could hold up revocations

Area: grantors. State: fixed.

## Found by

A developer, by playing a lead of [the flooder's fix](flooder-cannot-be-removed.md).

## How it showed

A member asked for a page of 2,000 capabilities 500 times on each of 16 connections, and read nothing. One grantor grew from 38 MiB to 1,543 in 40 s, and was still growing.
In the grantor's tests, 300 commands behind such queries got an administrator's revocation refused as overloaded. One try of that on the real programs did not show it.

## Cause

With 256 KiB unsent, a connection's calls were no longer polled. Queries were still answered, and nothing counted those answers. A command that stood still kept its turn, for which other devices waited.

## Fix

Calls always go on, also those of another grantor. Answers wait in a queue, and count against their device. Past 64 MiB, a query's answer of over 2 KiB is replaced by "overloaded". The same flood then left each grantor at under 290 MiB.

## Test

The two tests that begin with `a_member_that` in `crates/grantor/tests/group/busy.rs`, and one in `allowances.rs`.

## Cost

Each answer is measured once more. A frozen process with that much unread keeps large answers from its device's other processes, for up to two minutes.
