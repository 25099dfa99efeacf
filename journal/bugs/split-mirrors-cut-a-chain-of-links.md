# `revoke --path` loses its way among links if only partial mirrors hold the share

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The publisher is removed, and two partial mirrors hold all of the newest version between them. `revoke --share --path` of a link to a link exits with 0, and that of a path behind a link exits with 3 as a typo. In both cases the target's grant stays live.

That breaks C14 and C27. It showed in 3 of 3 runs. With the publisher, both commands revoke the grant.

In release 0.6 too: yes.

## Cause

No one peer holds everything, so `with_contents` in `src/commands/scope.rs` falls back on a look-up capability for just the typed paths. All else looks absent under it. `first_link` in `src/commands/link_targets.rs` then takes the second link, or a link above the path, for no link.

## Fix

If peers do not hold the whole version, the look-up covers the partial mirrors' paths too. If a link leads outside what it covers, that target is revoked and the command exits with 6, as the target may be another link.

## Test

`a_revocation_follows_links_from_one_partial_mirror_to_another_and_fails_at_one_that_none_has` in `tests/cli/receipts/paths.rs`. The tester's script failed before the fix and passed after it.
