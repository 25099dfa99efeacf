# A store alone cannot export an earlier version that it holds

Area: mirrors. State: fixed.

## Found by

Two independent testers of the operator's tools.

## How it shows

With only the store's disk, a tagged version from before the mirror's appointment cannot be exported, as its files have no names. After `mirror verify` had mended one rotten bit in the store's lists, no earlier version could be.

## Cause

The store got a version's manifest only when that became the newest. The repair of a damaged one deletes them all.

## Fix

The store also gets the manifest of each earlier version that the mirror copies. Every look at all versions adds those that it lacks. Rot in an earlier version's list there is still not noticed by `mirror verify`.

## Test

`a_store_alone_exports_a_tag_from_before_its_appointment_also_after_its_names_were_lost` in `tests/cli/pruning/confirmed_copies.rs`.
