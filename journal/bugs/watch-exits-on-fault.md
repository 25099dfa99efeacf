# A watch exited on a passing fault, and nothing showed it

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

The target of a linked `.countdownignore` was away for 1.5 s. The watch exited 1, and `troubled_watches` was empty.

## Cause

The loop retried only errors of one type, and reading the ignore file gave another. For the same reason an ignore file in an unknown encoding made `share` exit 1, not 2.

## Fix

One function says what ends a watch: a denial, bad input at the first try, or a share that has moved to another folder. Every other error is tried again, and reported after 10 s.

## Test

`watching::a_watch_outlasts_an_ignore_file_that_is_away` in `tests/cli`.
