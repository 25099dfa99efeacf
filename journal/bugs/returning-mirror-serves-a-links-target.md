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

None yet. While a live grant pins a version in which the path cannot be looked up, name that grant and exit with 6.

## Test

`scripts/known-bugs/grantors/returning-mirror-serves-a-links-target.py`.
