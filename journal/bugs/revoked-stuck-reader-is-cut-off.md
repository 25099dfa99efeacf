# A test of a revoked, stuck reader ran into the peer's cut-off

Area: serving. State: open.

## Found by

CI, at a load of about eight times the cores.

## How it showed

`a_revocation_stops_the_replies_that_have_not_begun` failed once, after 62 s. The peer had closed the connection when the test began to read.

## Cause

It is not traced. The time fits the 60 s after which a peer cuts off a reader that takes no bytes. So `show` probably had more than one unit outstanding until then, which would also hold up `revoke --wait`.

## Fix

None has been tried. The next thing to check is whether a peer reports units that are put back after a revocation while one is still held.

## Test

That test, which nearly always passes.
