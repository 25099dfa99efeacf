# The gateway refused a range that named its version

Area: gateway. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Once the file had changed, a range with `Countdown-Version` got 428.

## Cause

Only validators counted as naming the bytes.

## Fix

That header counts too.

## Test

`one_version::a_resumed_download_never_joins_two_versions` in `tests/cli`.
