# After a restore, `mirror deny --everyone` denied no trusted member

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

A peer had only ever allowed everyone. After a restore with `--trust`, it denied everyone, and a trusted member could still appoint it.

## Cause

[The restore](restore-undoes-a-denial.md) turned the word on everyone into one for each trusted member, and a word by name wins.

## Fix

The ledger records which words a restore made. The peer's next word on everyone replaces those, unless it has named that member since.

## Test

`after_restores_a_word_on_everyone_still_binds_each_member_that_the_peer_has_not_named` in the ledger's `restores.rs`.
