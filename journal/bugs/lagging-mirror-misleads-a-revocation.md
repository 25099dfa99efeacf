# A revocation follows a link's former target if one partial mirror is behind

Area: grantors. State: open.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

The publisher is gone, and one partial mirror lacks the newest version. `revoke --path` of a path behind a link on another mirror exits with 0, and leaves the grant of the link's present target. It ends the grant of the former target instead.

docs/capabilities.md says that "grants of the link's latest target are revoked too" (C14). `access` also exits with 0, and omits that holder. Release 0.6 and the build before 8ce82784 exit with 3 and revoke neither, so the exit 0 and the wrong revocation are new.

## Cause

`Lookup::search` joins the paths of all partial mirrors, whether or not they hold the version. One that is behind fails that look-up, and the next part is the typed path alone. Under it a link above the path looks absent, so the search goes on to an earlier version and takes its target for the latest.

## Fix

None yet. Join only the mirrors that hold the version. A path that is absent under a narrow look-up should exit with 6, as a folder above it may be a link.

## Test

`scripts/known-bugs/grantors/lagging-mirror-misleads-a-revocation.py` is expected to fail.
