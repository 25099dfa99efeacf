# Sockets that said nothing took all of a process's files

Area: network. State: fixed.

## Found by

An independent tester of the core.

## How it showed

With a limit of 1,024 files, 1,500 silent sockets at a peer failed 98 of a member's 100 reads. At the grantors they made `revoke` say that there was no majority. It also showed at 4,096 files, and not at 20,000.

## Cause

Callers that had yet to send a hello were bounded by a fixed 34,816, and each was kept for 5 s. So were those that stalled within a handshake, and those also kept their places in the queue for commands.

## Fix

Callers that keep the listener waiting, in either way, get a quarter of the files and no place in a queue. The oldest makes way. The queue for peers and commands gets a quarter too, as anyone can claim that rank.

## Cost

Under a small limit on files, a crowd of distant callers loses some handshakes and dials again.

## Test

`callers_that_lag_get_a_quarter_of_the_files_and_the_oldest_makes_way` in `crates/wire/src/tls/limiter.rs`.
