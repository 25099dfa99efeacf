# The version that a mirror kept as the last copy could not be granted

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror was off during a `share` and a `prune`, and the publisher was then lost. The mirror found no other copy, and kept version 1 whole. But `grant --version 1` exited 3, and the receipt of `remove` did not name that version.

## Cause

The prune dropped the ledger's record of the version before the mirror had checked, and nothing gave it back.

## Fix

The ledger remembers each mirror's latest version until that mirror has pruned. If the publisher is removed first, and no peer holds the newest version, the remembered one counts again.

Two other ways were weighed. Simply keeping the version would tell the mirror not to delete it, so a full mirror could never make room. Letting the mirror report it would let a peer name a version that no owner has published.

## Test

`a_pruned_version_counts_again_only_if_the_publisher_is_lost_while_a_mirror_must_keep_it` in `crates/ledger/tests/ledger/held.rs`.

## Limits

The version comes back only with the publisher's removal, and only if the mirror's paths are unchanged. A mirror that had already deleted it to make room is counted for it until its next check.
