# A revocation follows a link's former target if one partial mirror is behind

Area: grantors. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

The publisher is gone, and one partial mirror lacks the newest version. `revoke --path` of a path behind a link on another mirror exits with 0, and leaves the grant of the link's present target. It ends the grant of the former target instead.

docs/capabilities.md says that "grants of the link's latest target are revoked too" (C14). `access` also exits with 0, and omits that holder. Release 0.6 and the build before 8ce82784 exit with 3 and revoke neither, so the exit 0 and the wrong revocation are new.

## Cause

`Lookup::search` joins the paths of all partial mirrors, whether or not they hold the version. One that is behind fails that look-up, and the next part is the typed path alone. Under it a link above the path looks absent, so the search goes on to an earlier version and takes its target for the latest.

## Fix

Only the mirrors that have the newest version are joined. A path that is absent from a folder that the look-up does not cover ends the search with exit 6.

## Test

`a_partial_mirror_that_is_behind_misleads_no_revocation_by_a_link` in `tests/cli/receipts/paths.rs`. The tester's script passed too.
