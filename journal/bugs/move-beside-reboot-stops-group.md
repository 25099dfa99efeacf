# A grantor that moved while another was down left the group down

Area: grantors. State: fixed.

## Found by

An independent tester of the core. A tester of the fix found the case of a power cut to all.

## How it showed

One grantor got a new address while another was down or had rebooted. `grantor add` gave no answer, and the group stayed down until `grantor locate` was run in the other grantors' homes.

## Cause

Only a majority can record an address, and the majority needed the member that had moved. Its log was too short for it to be elected.

## Fix

While it waits, `grantor add` tells the other members the new address. One with no majority stores it as `locate` would, if its ledger knows the sender as an administrator. One that is still recovering has no ledger, and takes it from its founder.

## Test

`a_grantor_that_moves_while_another_is_down_or_reboots_is_added_by_an_administrator_alone` in `tests/cli/hosts.rs`.

## Cost

If all the others have rebooted, an administrator that is not named in their `--founder` still needs `locate`.
