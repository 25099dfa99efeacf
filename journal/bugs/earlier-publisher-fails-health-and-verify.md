# A sound earlier publisher fails `/health`

Area: mirrors. State: open.

## Found by

A [second independent tester of the operator's tools](../testers-after-0-8.md), on release 0.8.

## How it shows

A second owner publishes one frame to a share of over 64 MiB, which has a sound full mirror. Then all is quiet. The server's `/health` is 503 from then on, and every `mirror verify` exits with 6.

## Cause

From reading release 0.8. `unasked::uncopied` is a `LocalFault`, which `check_disks` (`src/commands/serve.rs`) counts.

## Fix

The half about `mirror verify` [is fixed](verify-fails-while-owners-take-turns.md). None has been tried for `/health`. The rule that a fix must keep:

> A copy that nobody asked for is no fault.

## Test

`scripts/known-bugs/mirrors/earlier-publisher-fails-health-and-verify.py` is expected to fail.
