# A revocation of a deleted shot fails for good beside a partial mirror

Area: access. State: fixed.

## Found by

An independent tester of the last fixes.

## How it showed

A mirror holds shots by name, one shot is deleted, and the publisher is removed. `revoke --share --path` of that shot revokes its grant, but exits with 6 each time while any other grant is live. If the deleted path was a link, the grant of its target stays.

docs/capabilities.md says to repeat the command after exit 6, and that grants of a link's latest target are revoked too. In release 0.6 too: no, it exits with 0, though it also leaves the target's grant. The build of 92439890 exits with 0, and revokes that grant.

## Cause

eafb50b9 made `look_in` in `src/commands/spelling.rs` fail for a missing path whose folder no peer holds whole. It does so even if the mirror was appointed for that very path and is current. The failure comes before `search` passes over the paths that a grant names, and before it looks in earlier versions. 3 of 3.

## Fix

A path that exists below that folder shows that it is no link, so the search goes on. If the mirror holds nothing else there, the command still exits with 6.

## Test

`a_deleted_shot_or_link_is_revoked_beside_a_mirror_of_named_shots` in `tests/cli/receipts/paths.rs`, which fails without the fix.
