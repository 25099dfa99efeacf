# `--pin` ends after 1,024 versions

Area: gateway. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

After 1,040 versions and a restart of the peer, a mount with `--pin` gave EIO for an unchanged file, and said that it had been replaced. A watch can publish as many in nine minutes.

## Cause

`--pin` is the reader's choice among the versions that its capability has named, and the grantors remember 1,024 of those. The peer gave the words for a replaced file.

## Fix

At first the refusal only gave the true reason. The limit stays, as it bounds the ledger's memory.

The reader lists its version's upper folders once that is replaced, and later reads what has not changed in the newest version. See [Outlasting a version](../outlasting-a-version.md).

## Test

`pins::unchanged_files_outlast_a_thousand_versions` in `tests/cli`. The last test there checks the reason for a file that is lost.
