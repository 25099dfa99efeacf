# Revoking the fastest capability in `top` did not stop a job with several windows

Area: access. State: fixed.

## Found by

[Trying windows through each command](../faults-among-windows-and-previews.md). No release had it.

## How it showed

`top` listed each further window as a capability, with its own part of the reads. [The guide](../../docs/guides/reading-too-fast.md) revokes the first row. If that was a window, `revoke --wait` exited with 0 and said that no unit was out, and the job read on: 500 of the next 500 reads were served. `top-up` of a window also reported leaves and windows that it could not use.

## Cause

A window is an ordinary pooled child. Only `caps` and `renew` told it from one.

## Fix

`top` adds a job's windows to its row. `revoke` and `top-up` refuse a window of a live job, as `renew` did, and name the job.

We did not make them act on the job instead. A holder who revokes a window to free its leaf would lose the whole capability. The cost is that only a renewal frees those leaves.

## Test

`the_meters_name_the_job_and_count_all_its_windows` and `a_command_that_would_change_only_one_window_is_refused_and_names_the_job`, in `crates/ledger/tests/ledger/windows.rs`.
