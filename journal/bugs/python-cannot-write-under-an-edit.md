# fsspec cannot write under an edit capability

Area: python. State: open.

## Found by

An independent tester of editing, on release 0.8.

## How it shows

An artist's script writes a file through fsspec, under the id that `grant --edit` printed. It gets "this capability is read-only". An edit capability has one id, and one of its halves writes. `put` and `countdown.delivery` take that id.

## Cause

From reading release 0.8. `_writes` in `python/src/countdown/_writing.py` does not look at `other_half`.

## Fix

None has been tried yet. The rule that a fix must keep:

> One function says which records make up a capability, and every caller asks it.

## Test

`scripts/known-bugs/writes/python-cannot-write-under-an-edit.py` is expected to fail.
