# `revoke --path` of a link spares a grant whose version has no mirror for the moment

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The only mirror of a pinned version is dismissed, and `revoke --share --path` of a link exits with 0. The mirror is then appointed again. The grant of the link's target in that version is still live, and reads on.

That breaks C14 and C27. `mirror remove` itself says that `mirror add` serves those versions again. It showed in 3 of 3 runs. With a mirror that was killed or stopped the command exits with 6, as it should.

In release 0.6 too: yes, as that follows no link in an earlier version.

## Cause

`add_targets` in `src/commands/spelling.rs` takes a version that no appointed peer has for gone. A dismissed mirror keeps it on disk, and the grant stays live meanwhile.

## Fix

The command also revokes, and names, each capability that pins a version which no appointed peer can list. It can read nothing just then, and the doubt ends access.

An earlier attempt failed the command instead, and was taken back.

The ledger remembers what a dismissed mirror held, but `KeptVersion` shows such a version just as one whose only peer is lost for good. The attempt set `is_lost` for it too, and had `add_targets` fail for a lost version. The script then passed 3 of 3, with exit 6.

It broke the retirement of a mirror. A first publisher was removed, its mirror was dismissed and replaced, and one grant still pinned version 1:

| Command | Before, and in release 0.6 | With the attempt |
|---|---|---|
| `revoke --share --path` of an unrelated plain file | Exit 0 | Exit 6 |
| `mirror verify` | Exit 0, with a note | Exit 6, and points to a mirror's log |

A new field on the wire would spare `mirror verify`, but not the revocation: nothing records whether a dismissed mirror will return. Replacing a mirror while the publisher serves was not affected.

## Cost

A bystander among those capabilities must be granted again if the mirror returns. At first a typo revoked them too, and then failed. Now a command that exits with 3 only names them.

## Test

`a_dismissed_mirror_that_returns_serves_no_target_of_a_revoked_link` in `tests/cli/receipts/paths.rs`.
