# An owner that a publisher had denied kept it a mirror later

Area: access. State: fixed.

## Found by

A developer, by reading.

## How it showed

In a test of the ledger, a mirror became the publisher and then denied the owner that had appointed it. Another device published, and the first lost its ownership. It stayed a mirror on the denied owner's word, and could copy later versions.

## Cause

A denial looked only at the shares that the peer mirrors, and a publisher is no mirror.

## Fix

A denial and the upgrade also withdraw denied givers from the shares that the peer publishes. It goes on serving those.

## Test

`a_giver_that_a_peer_denies_while_it_publishes_does_not_keep_it_a_mirror_later` in `crates/ledger/tests/ledger/endings/roles.rs`.
