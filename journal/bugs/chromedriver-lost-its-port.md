# A browser test waited for a driver that had lost its port

Area: testing. State: fixed.

## Found by

An overloaded CI run. Two portal tests logged `bind() failed: Address already in use`, and gave up after 121 s.

## Cause

`chromedriver --port=0` picks a port that may be taken in IPv4, and then exits.

## Fix

The harness starts it again when it prints `port not available`. So does `scripts/time-portal.py`.

## Test

None of its own. With IPv4 ports 32768 to 46999 taken, six of six starts printed those words.
