# Renewal fails a waiting request

Area: people. State: open.

## Found by

An independent tester of the fixes to reading. Release 0.6 has it too.

## How it showed

A request for an overwritten file waits for the next version. The link is renewed meanwhile, and it gets 502.

## Cause

`Capability::after` waits on the old capability's feed, and gives the file's refusal when that ends. So `through_renewals` never sees `Revoked`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/people/renewal-fails-a-waiting-request.py` shows it.
