# One pass of a link pays for two runs of wget

Area: people. State: open.

## Found by

An existing test, after wget was given a bare list of each folder. Release 0.8 does not have it.

## How it shows

`link --passes 1` over 300 folders of one file grants 1,324 reads, and the guide's wget spends 601. No count is passed.

## Cause

A pass pays for each folder's page and its checksums. wget used to fetch both, and now fetches one list.

## Fix

None was built. Pricing one listing would leave a viewer who takes the checksums short. Making wget fetch them again would only waste reads.

## Test

In `python/tests/test_passes.py`, the case of `test_a_links_pass_pays_for_the_guides_wget_and_the_checksums_and_not_for_two` without checksums is expected to fail.
