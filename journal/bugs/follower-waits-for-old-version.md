# A follower waited for an overwritten version, and was then refused

Area: reading. State: fixed.

## Found by

An independent tester of the core saw followers wait 5.3 s after a cut was healed. [A run on idle cores](../runs-on-idle-cores.md) repeated it, and its record gave the cause.

## How it showed

The publisher had overwritten files before any mirror in reach had copied them. Reads waited for 5.5 s and were refused as replaced, while later versions were being served.

## Cause

A mirror that does not answer may have the old bytes, so the read waited for it. A call starts over in a later version only when it has failed, and only in its first 5 s.

## Fix

A call that can start over does so once a peer has said "replaced", no other has answered for 750 ms, and a later version is known. An open file or a fixed handle waits as before, since only the old bytes will do for it.

## Test

`a_follower_leaves_an_overwritten_file_for_the_next_version_unless_it_is_fixed` in `crates/client/tests/client/waiting.rs`.
