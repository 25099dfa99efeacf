# A download that another device began can join two versions

Area: gateway. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A download stops halfway. The file changes, and the download is resumed with a bare range at another device's gateway. It ends with half of each version.

## Cause

[The record of what was sent](../one-record-of-what-was-sent.md) is each device's own. It also lacks what an ended process sent while the home could not be written.

## Fix

None. The request is byte for byte that of a first seek, or of a sound resume. To refuse it would refuse every bare range that runs to the end of a file.

## Test

`scripts/known-bugs/assorted/resume-from-another-device-joins-versions.py` is expected to fail.
