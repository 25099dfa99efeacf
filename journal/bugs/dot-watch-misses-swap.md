# `share . --watch` missed a swap of its folder

Area: watching. State: fixed.

## Found by

An independent tester of a studio's week.

## How it showed

After `mv show retired; mv next show`, readers kept the retired folder's bytes, and nothing was reported.

## Cause

`.` was resolved against the working folder each time, and that moved with the old folder.

## Fix

A watch makes its path absolute once, without following links.

## Test

`watching::a_watch_of_the_working_folder_sees_it_swapped` in `tests/cli`.
