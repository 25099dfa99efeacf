# Reads that an on-demand mirror sent away were charged twice

Area: on-demand. State: fixed.

## Found by

An independent tester of the fixes to roles and counts.

## How it showed

An on-demand mirror had 1 MB/s to its sources. `get` with an exact count of 164 ended as exhausted, with 156 or 157 of 160 files.

## Cause

The mirror told each slow read to try elsewhere, and it paid at a full mirror. The [rule for misses that are given up](../paying-for-misses.md) then charged later misses for the same fetches.

## Fix

A miss that the mirror sent away keeps its place among the 16, but is not due. A leaf that only such misses shut out is told "not here" while a full mirror is serving. With none, it pays as before.

## Cost

That leaf's misses go to the full mirrors until its hits make room. A reader that can reach no full mirror was then refused, [which is mended](sent-away-misses-shut-a-job-out.md). If the mirror finds no full mirror serving, later misses can still be charged for reads that paid at one.

## Test

`misses_that_were_sent_away_keep_their_places_and_are_not_due` in `crates/on-demand/src/readers.rs`. The tester's script, with a slow proxy, now gets all 160 files. A test of whole programs that slowed the link with `tc` was dropped: the mirror served almost no reads there, so it passed without the fix too.
