# Strangers that finished their handshake took all of a grantor's files

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

New keys claimed a command's rank and then said nothing. At limits of 1,024 and 4,096 files all grantors ran out, and `revoke` said that there was no majority.

## Cause

The listener [bounds its callers](silent-sockets-take-the-files.md) only until the handshake ends. After that a stranger had 10 s, and only the fixed 16,384 counted those that sent a hello.

## Fix

The same rule now runs on every connection: one with an unknown key stays only while it is among the newest, which have a quarter of the files. The key is looked up only when it would have to go.
The tester's script then had no failure in 60 revocations.

## Cost

Under a small limit on files, a crowd that joins at slow grantors loses some connections and dials again.

## Test

`strangers_that_claim_a_rank_and_say_nothing_leave_a_grantor_its_files_and_its_members` in `tests/cli/strangers.rs`.
