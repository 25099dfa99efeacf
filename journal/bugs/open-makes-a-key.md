# `Client::open` left a key in a folder that was no home

Area: reading. State: fixed.

## Found by

An independent tester of the clients, who tried the manual's sentences.

## How it showed

`Client::open` of a mistyped path failed, but first made that folder and a `device.key` in it.

## Cause

It set up the network, which makes the key on first use, before it looked for the device's group.

## Fix

It looks for the group first, and so do the commands. They had only checked that the folder exists.

## Test

`a_folder_that_is_no_home_is_refused_and_gets_no_key` in `crates/client/tests/client/opening.rs`, and `a_command_leaves_no_key_in_a_folder_that_is_no_home` in `tests/cli`.
