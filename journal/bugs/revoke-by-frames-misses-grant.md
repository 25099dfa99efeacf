# Revoking by frames missed a grant of the same file

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A grant named `skin.<UDIM>.0001.tx`, and the owner revoked `skin.1001.%04d.tx@1-3`. Both cover `skin.1001.0001.tx`. `access` did not list the grant, `revoke --wait` succeeded, and the holder read on.
A mirror that was appointed by one pattern was not named to a holder of the other.

## Cause

`Frames::overlap` found nothing unless the text around the two numbers was equal. `Scope::meets`, `Scope::clip` and the routes rested on it.

## Fix

`model/src/overlap.rs` lays two names of one length over each other. Where only one has its number, the other's text fixes the digits. Where both have it, the digits are free.
Each sequence's number is then a fixed amount plus a multiple of the free digits, so the two lists of ranges are walked together, and no frame is spelled out.
The common names can always be written as ranges: `p%d0` and `p%04d@1001-1100` share `p%03d0@101-110`.

Replay used the old answer to decide whose claims a leader's credit waits for. Entries of earlier formats keep it (`ledger/src/units/credit_paths.rs`). The new rule says yes wherever the old one did, so no advance goes unclaimed across the upgrade.

## Test

`crates/model/tests/scopes.rs` compares `meets`, `covers`, `reveals`, `clip`, `first_outside` and the common part with plain lists of names, in 5,000 cases each.
`access_and_routes_find_the_same_file_under_another_pattern_and_nothing_else` shows it in the ledger.

## Tried and dropped

Spelling out one side's frames was not built: a whole sequence has four billion.
