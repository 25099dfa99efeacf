# A revocation by a link left the grants of its earlier target

Area: access. State: fixed.

## Found by

[A trial of the rules of access](../trying-access.md). It was then only stated in the manual.

## How it showed

`latest` led to `v003` when a grant was made, and later to another folder. `revoke --share --path latest --wait` exited 0, and the grant read on.

## Cause

A link was followed only in the latest version that had it.

## Fix

A path that is a link is also followed in each version at which a live grant is pinned. A target there counts only for the grants of that version. `access` lists the same ones.

Revoking every grant of every former target would end grants that never read through the link. Following every path in every pinned version would slow each plain revocation.
So three cases were left, and [mended later](revocation-misses-a-links-earlier-target.md): a path that has since become a plain file or folder, a version that only its publisher can list while another device revokes, and a child that `--pin` has fixed under a following grant.

## Test

`a_revocation_by_a_link_that_has_moved_ends_the_grants_that_still_read_through_it`, in `tests/cli/receipts/paths.rs`.
