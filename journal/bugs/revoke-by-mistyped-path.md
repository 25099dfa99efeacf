# `revoke --share --path` and `access` succeeded for a path that was never in the share

Area: access. State: fixed.

## Found by

An independent tester who used the product as a studio would.

## How it showed

With `reel/sh010`, `SH010` or `sh01*` for `sh010`, `revoke` ended a grant of the whole share and exited 0. `access` with the same path showed no holder. The vendor who was granted `sh010` read on.

## Cause

Both compared the text only with scopes.

## Fix

Both do their work first. They then look for each item in the share's 16 latest versions, as `grant` does in one, and exit 3 if it is in none. [A later fix](admin-revokes-mistyped-path.md) covers callers that cannot look.

## Test

`a_mistyped_path_revokes_what_it_meets_and_then_fails` in `tests/cli/receipts/endings.rs`.

## Tried and dropped

Checking first and refusing. A revocation must not wait for a peer, and the path may be in a version that nobody can list just now.

## Cost

An owner with no copy lists the share after the receipt is printed, under a capability of its own.
