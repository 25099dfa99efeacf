# `revoke --share --path --wait` said 0 outstanding while the paths could be read

Area: access. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A reader's peer was cut off, and its grant revoked. The owner then revoked the folder, which ended another, idle grant. The command exited 0 with no unit outstanding, while 48 were out and reads were served.

## Cause

The receipt was the sum of the revocations that this call made. Only a call that found no live grant asked what was out under earlier ones, and a receipt of 0 skips the wait.

## Fix

After its revocations the client always asks what is out under every revoked grant that meets the paths. That is the same question that the wait repeats. The code that added receipts up is gone.

## Test

`a_wait_for_a_path_covers_the_grants_that_were_revoked_before` in `tests/cli/receipts/endings.rs`.

## Cost

One more question for each revocation by path.
