# A readmitted device's running gateways and mounts stay revoked

Area: people. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A device is taken out of a team, and put in again. A new `cat` reads, but a gateway that ran throughout is still refused.

## Cause

A grantor's word that a leaf has ended is final for a process.

## Fix

None was built. If the process drew a new leaf, the job that the removal cut off would come back with it. Restart the gateway or mount.

## Test

`scripts/known-bugs/assorted/readmitted-gateway-stays-revoked.py` is expected to fail.
