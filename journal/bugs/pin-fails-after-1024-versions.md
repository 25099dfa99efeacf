# `--pin` ends after 1,024 versions

Area: gateway. State: open.

## Found by

An independent tester of the clients.

## How it showed

After 1,040 versions and a restart of the peer, a mount with `--pin` gave EIO for an unchanged file, and said that it had been replaced. A watch can publish as many in nine minutes.

## Cause

`--pin` is the reader's choice among the versions that its capability has named, and the grantors remember 1,024 of those. The peer gave the words for a replaced file.

## Fix

In part. The refusal now gives the true reason, and the pages of the mount and the gateway name the limit and `delegate --pin`, which has none.

The limit stays. It bounds the ledger's memory. A `--pin` that delegates to itself was rejected by argument: it would take a leaf, add 64 to what a revocation can leak, and stay live after a kill.

## Test

`one_version::a_pinned_gateway_outlasts_a_thousand_versions` in `tests/cli` is an expected failure. It fails for good if the reason is untrue.

`scripts/known-bugs/assorted/long-job-loses-its-version.py` shows it.
