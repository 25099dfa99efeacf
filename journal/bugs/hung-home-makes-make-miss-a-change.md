# After a hung home, `make` misses a change

Area: mount. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A node's home hangs while a mount runs. `make` builds from that mount, which is then killed, and the home recovers. The owner publishes a source that was saved before that build. The next mount shows the owner's time, and `make` keeps the output of the old bytes. The manual says that the times are forgotten.

## Cause

From reading release 0.8. The mount's times wait in memory for the home. The manual states that they are then forgotten.

## Fix

None has been tried yet. The rule that a fix must keep:

> If the dates were lost, every file is new.

## Test

`scripts/known-bugs/readers/hung-home-makes-make-miss-a-change.py` is expected to fail.
