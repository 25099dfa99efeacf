# After a restore, a job passed over another owner's still later work

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A folder publishes after the backup, and another owner publishes later still, while the first device is off. After the restore, the first folder's `share --path` exits 0, and the share lacks the other owner's confirmed work.

## Cause

A folder that was later than the backup asked no peer, since every mirror would say that it holds later work.

## Fix

The new request `Upkeep::LaterRoot` says which version each peer holds last. A watch or a `--path` is refused if this home does not have that version. A mirror that is only behind refuses nothing.

Work that no serving peer has mirrored is [still passed over](path-passes-over-unmirrored-work.md). Refusing whenever another owner or a mirror is off would stop the ordinary job of the server that has the latest files.

## Test

`a_job_does_not_pass_over_a_version_that_only_a_mirror_has_seen` in `tests/cli/restore/sharing_again.rs`.
