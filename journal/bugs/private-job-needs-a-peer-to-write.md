# A private job needs a peer and a unit to create a file

Area: mount. State: open.

## Found by

An independent tester of the clients.

## How it shows

A job under `run --private --output` has read all its input. It then gets EDQUOT when it makes its render folder, if its reads are used up. It gets EIO if its input's peer has been off for 10 s. A plain `run` delivers in both cases.

## Cause

The overlay looks up each new name in the mount, which asks a peer unless it has listed that folder.

## Fix

None was built. The mount may not call a name missing that it could not ask about. Listing the output's folders before the job starts would cure the outage, but spends units that an exact count lacks.

## Test

`scripts/known-bugs/writes/private-job-needs-a-peer-to-write.py` is expected to fail. It plays the used-up count. `scripts/known-bugs/jobs/private-job-cannot-write-in-an-outage.py` plays the outage.
