# `get` said nothing of an edited file that the share had deleted

Area: get. State: fixed.

## Found by

An independent tester of outside programs.

## How it shows

A colleague deletes a file that the artist has edited. `get --delete --replace` exits with 0, keeps the file and names nothing. Each later `submit` exits with 2.

## Cause

The sweep passed over every file that was not the copy's, without asking whether the copy had once had it.

## Fix

`get` names it, and says to delete or rename it. It does not delete it, even with `--replace`: that option overwrites names that the share has, and the edit may have no other copy. The manual had said that `--replace` discards it.

## Test

`editing::advice::get_names_each_change_that_it_undoes_or_strands_and_no_other_file`.
