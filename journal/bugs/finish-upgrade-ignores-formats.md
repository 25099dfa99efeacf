# `finish-upgrade` compares releases and not formats

Area: grantors. State: fixed.

## Found by

A reader of the code, after release 0.8.

## How it shows

Two builds with one release's number and different formats passed for equal. The switch would then stop the older grantors. Release 0.7 called itself 0.6.0, so such builds have existed. It was not shown on real programs.

## Cause

Each member states both, and only the release was compared.

## Fix

Both must agree.

## Test

In `crates/grantor`: `upgrading::tests::an_upgrade_waits_for_a_member_with_an_older_release_or_format`.
