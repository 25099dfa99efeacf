# A delivery fails if another owner publishes meanwhile

Area: writes. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Two owners each receive a folder of one share, and nothing fails. When jobs deliver to both at once, a `put` exits with 6: "the receiver cannot publish now". It is new since 0.6.

docs/writes.md says that several owners can each receive a part of one share. The first pair of puts showed it in both plays, and so did both fault runs with two receivers, before their first fault. In release 0.6 too: no, all 142 puts succeeded.

## Cause

By reading: since 31bb8f0e the receiver gives a publication one request name. `publish_quietly` retries an overtaken publication 64 times, and `announce` sends each try under that name. The ledger remembers refusals by name, so every try gets the first one's "somebody else published meanwhile". Another owner's `share` or watch should have the same effect.

## Fix

Each try gets a name of its own. The receiver first revokes the last try's name, and saves the new one, so only one is ever in doubt. A retry costs one command and two syncs more.

## Test

`two_receivers_that_overtake_each_other_confirm_every_delivery` in `tests/cli/writes/turns.rs`.
