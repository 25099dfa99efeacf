# A download that another device began can join two versions

Area: gateway. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

A download stops halfway. The file changes, and the download is resumed with a bare range at another device's gateway. It ends with half of each version.

## Cause

[The record of what was sent](../one-record-of-what-was-sent.md) is each device's own. It also lacks what an ended process sent while the home could not be written.

## Fix

None. The request is byte for byte that of a first seek, or of a sound resume.

A following capability refuses such a range if the device has sent none of the file. The same rule was built for pinned ones, and the script passed. But a first `curl -r 1000-` of a file that had never changed then got 428, as did a range past a file's end. Three tests of ordinary reading failed, so it was taken back.

## Test

`scripts/known-bugs/assorted/resume-from-another-device-joins-versions.py` is expected to fail.
