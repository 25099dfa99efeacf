# `--dry-run` passed an unknown holder, and a count that was too large

Area: command. State: fixed.

## Found by

An independent tester of the core, as a lead.

## How it showed

`grant --dry-run` to a mistyped name exited with 0. So did `delegate --dry-run` of more reads than the parent had.

## Cause

A dry run measured the paths, and asked the ledger nothing about the rest.

## Fix

It prints its figures, and then looks up each holder and what the parent has left. A first version also refused a dry run that named no count, which only measures: `python/tests/test_passes.py` makes one.

It still checks no quota or limit on leaves, and passes a holder that was removed. A query that rehearses the whole command would cover those, but needs a new message on the wire.

## Test

`a_dry_run_fails_as_the_command_would_for_an_unknown_holder_or_too_large_a_count` in `tests/cli/capabilities.rs`.
