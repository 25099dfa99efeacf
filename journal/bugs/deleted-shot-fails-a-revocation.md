# A revocation of a deleted shot fails for good beside a partial mirror

Area: access. State: open.

## Found by

An independent tester of the last fixes.

## How it showed

A mirror holds shots by name, one shot is deleted, and the publisher is removed. `revoke --share --path` of that shot revokes its grant, but exits with 6 each time while any other grant is live. If the deleted path was a link, the grant of its target stays.

docs/capabilities.md says to repeat the command after exit 6, and that grants of a link's latest target are revoked too. In release 0.6 too: no, it exits with 0, though it also leaves the target's grant. The build of 92439890 exits with 0, and revokes that grant.

## Cause

eafb50b9 made `look_in` in `src/commands/spelling.rs` fail for a missing path whose folder no peer holds whole. It does so even if the mirror was appointed for that very path and is current. The failure comes before `search` passes over the paths that a grant names, and before it looks in earlier versions. 3 of 3.

## Fix

None yet.

## Test

`scripts/known-bugs/grantors/deleted-shot-fails-a-revocation.py` is expected to fail.
