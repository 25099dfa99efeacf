# A restore published a share that had been unshared before the backup

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A second owner had run `unshare`, and stepped down. After the restore the publisher's `serve` started, and the share was listed, granted and read again.

## Cause

`serve` confirmed the newest version of each share that it alone owned, without looking whether the share had ended.

## Fix

It confirms no share that has ended. Only `share` resumes one.

## Test

`tests/cli/restore/later_work.rs`, `serve_revives_no_ended_share_and_is_not_stopped_by_one_that_it_has_lost`.
