# `revoke --path` of frames behind a link works only on the publisher

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An administrator revokes `latest/plates/p.####.exr@1-2`, where `latest` is a symbolic link. The command exits with 6 though every peer runs, and the grant of those frames stays live. The same command works on the publisher.

That breaks C27: grants of the target are revoked if the path lies behind a link, and only a missing peer gives 6. It showed in 3 of 3 runs. Frames directly in the linked folder are revoked.

In release 0.6 too: yes.

## Cause

`look_in` in `src/commands/spelling.rs` finds the targets, and then asks `contents.has(item)` before it keeps them. Without a local catalog, `first_unmatched` in `src/commands/scope.rs` turns `IsLink` into "no match" for paths, but not for its walk of frames. The error ends the search, also for the other paths of the command.

## Fix

`first_unmatched` takes frames behind a link for no match, as it takes a path.

## Test

`a_revocation_of_frames_follows_a_link_above_them_and_none_inside_them` in `tests/cli/receipts/paths.rs`.
