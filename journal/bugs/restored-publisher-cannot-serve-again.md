# A publisher that a restore did not trust served again only once it shared again

Area: restore. State: fixed.

## Found by

An independent tester of the last fixes. [The fix of untrusted publishers](restore-trusts-removed-publisher.md) brought it.

## How it shows

A share had two owners, and its publisher was left out of `--trust`. `owners --add` did not give that device its appointment back, and `mirror add` exited 2, saying that it serves the version in place. `grant --version` exited 6 until it shared again. Nothing is lost.

## Cause

Only a publication appoints a publisher. A sole owner's `serve` makes one by itself after a restore, and one of several owners does not.

## Fix

`owners --add` of a share's publisher gives it its appointment back. As an owner it could take that by publishing, so this gives no new right.
Letting `mirror add` appoint it was the other option, but nothing expects a publisher that is appointed to only some paths.

## Test

`a_publisher_that_a_restore_left_out_serves_again_once_it_is_made_an_owner_again` in the ledger's tests.

## Cost

A publisher that was dismissed while it was no owner also serves again when it is added.
