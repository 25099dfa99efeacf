# A late packet published a file that was taken back

Area: writes. State: fixed.

## Found by

An independent tester of the grantors under faults.

## How it showed

A receiver's link failed as it announced a retake, and it was restarted. It put the confirmed take back, and `revoke --wait` exited 0. Seconds later the kernel sent the dead process's packet again. The share got a version with bytes that no peer had, and reads of the confirmed frame exited 7.

## Cause

Before taking files back, the receiver only asked whether the share had them now. Nothing stopped the announcement from arriving later.

## Fix

The receiver logs a name for each announcement before it sends that. After a failure or a restart, it revokes that name first, and only then asks the share and takes files back. A running receiver holds the writers' units until then. This costs one more sync for each version, and one command for each failure.

A restart freed the dead run's units before it revoked the name. That was [mended later](restart-frees-units-before-its-announcement.md).

## Test

`tests/cli/writes/turns.rs`, `a_late_copy_of_a_commit_is_refused_once_the_receiver_has_given_it_up`.
