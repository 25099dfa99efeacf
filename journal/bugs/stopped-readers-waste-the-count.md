# Processes that stop within a file together wasted over a sixteenth

Area: mount. State: fixed.

## Found by

Working out [who pays for a guess](../one-pipeline.md#who-pays-for-a-guess).

## How it showed

Six gateways under one capability each read 10 MiB of a file. They wasted 29 to 41 units of 192.

## Cause

Each process took a sixteenth of what was left when it started.

## Fix

A device's processes [add up their stakes in its home](../one-allowance-for-a-device.md).

## Test

`waste::processes_that_stop_within_a_file_together_waste_at_most_a_sixteenth` in the client's tests.
