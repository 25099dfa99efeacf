# A restore kept rights that its dry run did not list

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

- A relay was removed after the backup, and not trusted. It was a relay again, and `--dry-run` said that it kept nothing.
- A peer denied a vendor after the backup. The untrusted vendor could appoint it again.
- An owner ran `receive --stop` after the backup. Another owner's grant then wrote into its folder.

## Cause

The restore copied the relays, allowances and receivers whole. What it took away, and what the dry run printed, were two lists written by hand, and neither had these three.

## Fix

There is now [one list of rights](../one-list-of-rights.md), and the dry run reads it from a restored ledger. Receiving ends for every device.

## Test

`restores` and `writes::a_backup_lists_the_receivers_but_a_restore_keeps_none` in `crates/ledger/tests/ledger`.
