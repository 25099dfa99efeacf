# `revoke --path` exits 0, but skips a version whose peer is shut down

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A second owner moves the link `latest`, and the only peer with the earlier version is shut down. `revoke --path latest --wait` exits 0, but misses the grant that is pinned to the earlier target. Its holder reads on once that peer is back.

C27, and docs/capabilities.md: such a grant is revoked, or the command exits 6. It does exit 6 if the peer is paused. In release 0.6 too: yes. The build before 8a9b25d7 exits 6.

## Cause

`Lookup::search` in `spelling.rs` takes `NotHere` to mean that the version is gone. That is also the answer while its peer is stopped, though `versions` still counts that mirror.

## Fix

A version counts as gone only if the running peers lack it and the grantors name no stopped peer of the share. Otherwise the command exits with 6. A part that the device's own catalog leaves out no longer counts as gone either. That case was read, and not run.

## Test

`a_revocation_by_path_fails_while_the_only_peer_with_a_pinned_version_is_stopped` in `tests/cli/receipts/paths.rs`.

## Cost

If a pinned version is really lost, the command exits with 6 while any peer of the share is stopped.
