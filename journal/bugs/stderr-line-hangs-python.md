# One line on stderr hung Python for ever

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

With a stale `LD_PRELOAD`, the loader printed a warning before the gateway's address, and `cat_file` never returned.

## Cause

Any other first line was taken for a refusal, and the rest was read to an end that never came.

## Fix

The address is looked for among all lines. The last line counts as a refusal only once the process has ended.

## Test

`python/tests/test_processes.py`, `test_a_line_before_the_gateways_address_is_passed_over`.
