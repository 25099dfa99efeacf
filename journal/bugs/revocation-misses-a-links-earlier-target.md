# `revoke --path` missed a link's earlier target in three cases

Area: access. State: fixed.

## Found by

[An earlier fix](moved-link-keeps-its-grants.md), which left them.

## How it showed

By reading: the command exits with 0, and a pinned capability reads on. The path is no longer a link, only the publisher has that version while another device revokes, or the reader is a `--pin` child of a following grant.

## Cause

Only paths that were links in their latest version were followed further back. A look-up was granted only for a version that a mirror held. And only grants were revoked.

## Fix

Every path is followed in every version that a capability pins. An owner or administrator may look up such a version. Children that pin it are revoked too, and the receipt and the wait count their units.

## Test

`any_device_ends_what_reads_through_a_link_that_is_a_folder_now` and `a_grant_of_a_version_that_is_lost_for_good_fails_no_revocation_by_path` in `tests/cli/receipts/paths.rs`.

## Cost

On a device with no copy, `revoke --path` and `access PATH` make one look-up for each pinned version, 16 at a time. Each leaves two audit rows. The paths are revoked as typed before that. The revocation exits with 6 while the only peer that may have such a version is off.
