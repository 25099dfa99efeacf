# A private job in a rootless container cannot rename a folder

Area: mount. State: open.

## Found by

An independent tester who tried the faults of other systems, on release 0.8.

## How it shows

Under `run --private --output` in a rootless container, a job cannot rename a folder that it has made. The job renders into a temporary folder beside its inputs, and renames that at the end. The call fails with EXDEV, and the job with it. `run` sees user 0, and so mounts the overlay without `userxattr`. But root of a user namespace may not set `trusted.*` attributes, which the kernel needs for that rename.

## Cause

From reading release 0.8. `PrivateView::give_to` in `crates/host/src/private_view.rs` leaves out `userxattr` for user 0, even inside a user namespace.

## Fix

None has been tried yet. The rule that a fix must keep:

> `--private` keeps every promise of a plain `run`.

## Test

`scripts/known-bugs/jobs/private-job-cannot-rename-a-folder.py` is expected to fail.
