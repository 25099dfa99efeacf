# The mirrors of a former administrator stopped copying

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The receipt said that the mirror stays, and it then allowed its owner 0 bytes. A `mirror deny` of an unrelated device ended it. A restore did the same to the mirrors of an administrator that had left with an heir.

## Cause

An administrator needs no peer's consent, and that was worked out from its role of today. A restore took the role from removed devices too, as nobody can trust them.

## Fix

A demotion stores the consent that the role implied, on the peers that it had appointed. A restore leaves removed devices as they are.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `mirrors_go_on_copying_when_the_administrator_that_appointed_them_is_one_no_more`.

## Tried and dropped

Counting every standing appointment as consent. A restore that does not trust an administrator must stop its shares from filling others' disks.
