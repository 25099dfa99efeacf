# One crash uses up `--passes` under several windows

Area: counts. State: open.

## Found by

An independent tester of the core, on release 0.8.

## How it shows

`--passes 1 --windows 16` does not pay for one download and one crash of a peer. A render job reads each file once through a gateway, from eight threads. After a quarter it stops reading to compute, and the only peer is killed and starts again. It forfeits the spare units of each of the job's windows, but the margin of `--passes` allows for one. The job's last files are refused.

## Cause

From reading release 0.8. The margin of `count_for` (`src/commands/passes.rs`) and `reads_for` (`src/commands/issue/wanted.rs`) allows for one leaf, and a crash forfeits units of each window.

## Fix

None has been tried yet. The rule that a fix must keep:

> A pass pays for one download and one crash, however many windows the job has.

## Test

`scripts/known-bugs/access/one-crash-uses-up-passes-with-windows.py` is expected to fail. It depends on timing, so a pass does not fail CI.
