# Slow grantor disks hold steady reads

Area: counts. State: open.

## Found by

An independent tester of heavy loads.

## How it showed

The grantors' syncs take 700 ms. A steady reader falls from 200 reads a second to about 50, and waits 1.4 s. Syncs of 250 ms cost nothing, and 500 ms half.

## Cause

A reserve is one second of the reads that were served. A refill that takes longer lowers that rate, and probably the next reserve too. Not traced further. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/stress/slow-grantor-disks-hold-steady-reads.py` shows it.
