# Parallel gateway reads cost extra

Area: access. State: open.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

Eight threads read 200 small files once each through `gateway --cache-mib 0 --disk-cache 0`, under a count of 4,000. That costs 372 units in 3 of 3 runs, where gateway.md says one a block. Read to its end, the count gave about 3,830 reads. The default cache, or one thread, costs 200, and a count of 220 paid 207.

## Cause

Not traced. The read log has single files read twice. The waste grows with the count, which suggests read-ahead that is evicted. 57435f30 and 06701e86 changed that code. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/counts/parallel-gateway-reads-cost-extra.py` shows it.
