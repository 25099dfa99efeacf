# The trail of a capability stops at its renewal

## Found by

An independent tester of the core.

## How it shows

`audit ID` of a renewed capability ends with its revocation, and counts no read of its replacement, which `revoke ID` does end. `audit --device` has both.

## Cause

The search follows parents, and a replacement is no child.

## Why it is open

No time.

## Test

`scripts/known-bugs/core/audit-stops-at-renewal.py`, an expected failure.
