# A test failed when a renewal cut a gateway's reply short

Area: python. State: fixed.

## Found by

A run of all Python tests on a loaded machine.

## How it showed

`test_a_new_version_a_used_up_count_a_renewal_and_a_revocation[gateway-device]` raised `IncompleteRead` once. The gateway logged that the reply was cut short, as its capability was revoked.

## Cause

The test reads while the news of a renewal reaches the gateway. That news came between a reply's headers and its body. The manual says that such a reply is cut short, and that asking for the rest gives the status. The test's reader did not ask.

## Fix

Its `fetch` asks for the rest, and demands a refusal. The test still checks which one.

## Test

That test.
