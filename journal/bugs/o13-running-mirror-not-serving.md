# A running mirror was said not to be serving

Area: mirrors. State: fixed.

## Found by

Noted in this journal, and shown on the real programs by an independent tester.

## How it showed

A firewall dropped only the command's calls to a mirror. `share --wait` exited 6, said that the mirror was not serving, and advised starting `serve`.

## Cause

Any failure to reach it had that wording.

## Fix

The waits, the notes and `mirror list` say so only if the ledger has no address for it. Otherwise they say that it is out of this device's reach or not serving, as a killed peer keeps its address.

## Test

`a_mirror_that_does_not_answer_is_not_said_to_be_stopped` in `tests/cli/mirror_upkeep/carrying_on.rs`.

## Tried and dropped

Going by its reports alone would make every wait for a killed mirror last a minute, and a mirror that hears no nudge may take 90 s to begin.
