# Own download hides the grantors

Area: network. State: open.

## Found by

An independent tester of reading.

## How it showed

One `get` fills a link's queue of 1.5 s, at 256 kbit/s. A `cat` beside it exits 6 after 6 s, with "no majority". Every server is up. It was also seen at 1 Mbit/s.

## Cause

`link/src/calls.rs`, `CALL_LIMIT`, and `wire/src/group/dial.rs`, `GIVE_UP`. Only peers are excused a crowded path. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/own-download-hides-the-grantors.py` shows it.
