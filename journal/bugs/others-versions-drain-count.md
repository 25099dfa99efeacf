# Saves in other shots drain a following mount's count

Area: mount. State: fixed.

## Found by

A trial of the product as a studio would use it.

## How it shows

A following mount reread 24 cached frames. Each save in a shot that it could not see cost it 3 units, and it ran out in 17 s.

## Cause

Every name had to be proven under the new root, and every proof cost a unit.

## Fix

[A peer proves for free what has not changed](../free-proofs.md).

## Test

`versions_that_change_only_other_paths_are_free_for_a_mount_that_lists` and the two after it, in `tests/cli/living.rs`.
