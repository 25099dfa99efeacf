# `submit --wait` succeeded though no mirror had the files

Area: writes. State: fixed.

## Found by

An independent tester who worked a studio's week from the manual.

## How it shows

The only mirror is off. After a plain `submit`, or a failed `--wait` and a `get`, `submit --wait` says that nothing has changed, and exits with 0.

## Cause

With no change there was nothing to wait for. Only the note of an unfinished submission was repeated, and `get` cleared that.

## Fix

The record marks which submitted files a wait has confirmed. With nothing to send, `--wait` waits for all the others that the copy still has. It repeats one file to each receiver, where it used to pay for all of them. With new work it waits for that and for an unfinished submission only, as a colleague may have replaced an older file.

## Test

`editing::submitted::a_wait_succeeds_only_when_a_mirror_has_what_was_submitted_before`.
