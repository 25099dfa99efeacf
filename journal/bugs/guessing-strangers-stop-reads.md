# Strangers that guessed capabilities had members' reads refused

Area: serving. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A hundred new keys a second each named 1,000 random capabilities. The peer grew to 700 MiB, and 13 of 74 members' reads were refused as overloaded.

## Cause

Each guess got a line and a place in a batch before the key was known. The pause for wrong guesses came afterwards, and only for that connection.

## Fix

A key that has not been served may name four capabilities. At the fifth the peer asks the group whether it is a member's, in one question for all such keys.
The tester's script then had no refusal in 249 reads.

## Cost

A member that names five capabilities before any is served waits for that question, once for each run of the peer. Without a majority those further reads are refused.
By arithmetic, 3,300 new keys a second would still fill the peer's table of leaves.

## Test

`only_a_member_may_have_the_grantors_asked_about_many_capabilities` in `tests/cli/strangers.rs`.

## Not chosen

One quota of lines for all unknown keys. Strangers would fill it, and keep out every member's first read.
