# A link's first download had bytes of two versions

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A following link's first request was for a file, and a version was published meanwhile. The reply ended with 200, its full length and bytes of both. Each restart of the portal allowed it again.

## Cause

`in_one_version` ran its work on the moving handle while nobody knew that the capability follows, and relied on that work to fail. The portal's work called `read`, which fixes a version for itself and succeeds. The body kept the moving handle.

## Fix

`in_one_version` learns whether the capability follows before it runs anything. The body reads through a `FixedFile`, which verifies each block against the hash in the reply's ETag.

## Test

`tests/cli/portal/versions.rs`, `a_links_first_reply_stays_in_its_version`.
