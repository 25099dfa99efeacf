# After a restore, a peer accepted an owner that it had denied

Area: mirrors. State: fixed.

## Found by

It was in the known issues, from reading the code.

## How it showed

A peer allowed everyone, and denied one owner after the backup. The restored group let that owner appoint it, though the restore did not trust the owner.

## Cause

A restore took away what a peer had allowed by name, but kept its word on everyone.

## Fix

A restore that leaves any member untrusted turns that word into one for each trusted member. Denying each untrusted member by name was rejected, as a farm has thousands for each peer. Denying only the backup's owners would miss one whose share is later.

The peer must repeat `mirror allow --everyone` for the others, and for devices that join later.

## Test

`what_a_peer_allows_everyone_is_listed_and_lifts_no_limit_of_an_untrusted_owner` in the ledger's `restores.rs`. It had asserted that the untrusted device keeps the right.
