# Portal drops a joined certificate

Area: people. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

`cat leaf.pem middle.pem`, where the first lacks its last newline. The portal starts with no word, and sends only the leaf. curl refuses the link.

## Cause

`address.rs`, `Certificate::load`. The PEM reader skips what follows an end mark, and lines that it does not know.

## Fix

Two marks that touch are parted before the file is parsed, and a byte order mark is dropped. That holds for the key's file too.

## Test

`tests/cli/portal/mod.rs`, `every_certificate_of_a_chain_is_sent_also_if_no_newline_parts_them`.
