# Revoking a window of a renewed job ends nothing

Area: access. State: fixed.

## Found by

A second independent tester of the core, on release 0.8.

## How it shows

A job with `--windows` was renewed. `revoke --wait` of a window's id, as the read log shows it, exited 0 with no units outstanding. The job read on.

## Cause

A window's id is refused, with the job's id in the error, only while its parent's own record is live. A renewal revokes that record.

## Fix

The leader also refuses it while any replacement of the job is live, or its member could draw on a renewed grant. The audit trail tells a window whose record is collected. The check is part of screening, which replicas never repeat, so it does not wait for `finish-upgrade`.

## Test

In the ledger's tests: `windows::a_window_is_no_way_to_revoke_a_job_that_was_renewed`.
