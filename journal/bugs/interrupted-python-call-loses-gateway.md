# An interrupted Python call lost its gateway

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

An exception from a signal handler landed early in a call. The gateway outlasted `fs.close()`. Repeated, this went on until no thread could start.

## Cause

The gateway was taken out of the table and put back, and a new one was started before it was stored.

## Fix

A gateway stays in the table from before its start until after its stop.

## Test

`python/tests/test_interruptions.py`.
