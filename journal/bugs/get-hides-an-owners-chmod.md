# An owner's `get` hid her `chmod` from `submit`

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

An owner makes a fetched script executable, and runs `get --delete` and `submit`. That says that nothing has changed, then and ever after.

## Cause

`get` keeps her bit, and stamps the file as it finds it. The survey trusted the stamp.

## Fix

The survey compares each file's bit with the record's. Leaving such a file unstamped would have cost less, but would not have mended the rows that 0.8 wrote.

## Test

`editing::disks::an_owners_new_mode_is_sent_after_an_update`.
