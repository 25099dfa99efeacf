# `revoke --path` of a link spares a grant whose version has no mirror for the moment

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

The only mirror of a pinned version is dismissed, and `revoke --share --path` of a link exits with 0. The mirror is then appointed again. The grant of the link's target in that version is still live, and reads on.

That breaks C14 and C27. `mirror remove` itself says that `mirror add` serves those versions again. It showed in 3 of 3 runs. With a mirror that was killed or stopped the command exits with 6, as it should.

In release 0.6 too: yes, as that follows no link in an earlier version.

## Cause

`targets_unless_gone` in `src/commands/spelling.rs` takes a version that no appointed peer has for gone. A dismissed mirror keeps it on disk, and the grant stays live meanwhile.

## Fix

None. A version [that has a mirror](unmirrored-link-keeps-its-target.md) no longer counts as gone, and the script still fails after that change.

The grantors show a version whose mirror was dismissed just as one whose only peer is lost for good. Exiting with 6 for both would fail every `revoke --path` after a lost server, until its old grants are revoked. `a_grant_of_a_version_that_is_lost_for_good_fails_no_revocation_by_path` forbids that, so it was not built. Telling them apart needs a new field on the wire. Repeat the revocation after `mirror add`.

## Test

`scripts/known-bugs/grantors/returning-mirror-serves-a-links-target.py`.
