# A test waited for exactly one copy, while two mirrors fetched

Area: testing. State: fixed.

## Found by

CI, at a load of about nine times the cores.

## How it showed

`a_missed_version_waits_for_its_stopped_source_though_another_mirror_answers` gave up after 120 s.

## Cause

The mirror that only had to answer also retried the version. The logs show both mirrors ending a round 19 ms apart, with no failure. So we infer that the count went from 0 to 2 between two looks.
The test could also have passed on the wrong mirror's copy.

## Fix

The second mirror is stopped once it has answered, and before the source returns.

## Test

That test.
