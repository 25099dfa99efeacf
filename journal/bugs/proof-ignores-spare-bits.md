# A proof with changed spare bits was accepted

Area: reading. State: fixed.

## Found by

The property test `a_reply_with_any_byte_changed_is_not_kept`, in one run of the suite. It draws the byte at random, and had not hit this one before.

## How it showed

A reply whose 62nd byte had been changed still verified. No name, entry or content differed, so nobody got wrong bytes. But an on-demand mirror would have kept the altered proof, and the test failed now and then.

## Cause

Each name in a proof has 32 bits that say on which side each sibling lies. Only as many were read as there are steps. Release 0.4 has the same code.
The first guess was the file's size, which some proofs of ranges leave unchecked. That was wrong: the size is in the entry's hash.

## Fix

The spare bits must be 0, as the writer leaves them.

## Test

`no_bit_of_a_proof_can_be_changed` in `crates/content/tests/content/cache.rs` tries every bit of one reply. Without the fix it fails at bit 1 of byte 60.
