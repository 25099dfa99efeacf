# A failed renewal takes effect, and nobody learns the new id

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Two disks hung during `renew`. It exited with 6, and committed when they woke. The repeat said that the capability was revoked.

## Cause

Only `grant`, `delegate` and `top-up` told an undecided command from a refused one.

## Fix

Every command that changes access says that it may yet take effect. A repeated `renew` names the new id.

## Test

`a_repeated_renewal_names_the_new_id_to_those_who_may_know_it` and `an_undecided_change_of_access_says_that_it_may_take_effect` in `tests/cli`.
