# Portal drops a joined certificate

Area: people. State: open.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

`cat leaf.pem middle.pem`, where the first lacks its last newline. The portal starts with no word, and sends only the leaf. curl refuses the link.

## Cause

`address.rs`, `Certificate::load`. The PEM reader skips what follows an end mark, and lines that it does not know. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/tools/portal-drops-a-joined-certificate.py` shows it.
