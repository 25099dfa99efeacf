# `revoke --path` exits 0, but skips a version whose peer is shut down

Area: access. State: open.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A second owner moves the link `latest`, and the only peer with the earlier version is shut down. `revoke --path latest --wait` exits 0, but misses the grant that is pinned to the earlier target. Its holder reads on once that peer is back.

C27, and docs/capabilities.md: such a grant is revoked, or the command exits 6. It does exit 6 if the peer is paused. In release 0.6 too: yes. The build before 8a9b25d7 exits 6.

## Cause

`Lookup::search` in `spelling.rs` takes `NotHere` to mean that the version is gone. That is also the answer while its peer is stopped, though `versions` still counts that mirror.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/revocation-skips-a-stopped-peers-version.py` is expected to fail.
