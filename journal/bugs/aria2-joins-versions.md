# `aria2c -c` joined two versions through one gateway

## Found by

An independent tester of the connectors.

## How it showed

A download was cut short, the file changed, and the resumed download exited 0 with 6 old and 10 new blocks.

## Cause

The gateway guessed that a request from the first byte begins a new reader. aria2 asks from the start, hangs up, and then asks for the rest with a closed range. Two programs on one gateway defeated the guess in the same way, as did a path that had dropped out of the table.

## Fix

The guess is deleted. Once a gateway has answered for two files at one path, it refuses every range there that names no bytes. It forgets no path, and when its table is full it refuses such ranges of new ones.

The cost: a tool that seeks with bare ranges can no longer read a file that has changed, until the gateway is restarted. ffmpeg and Python name their bytes, and are not affected.

## Test

`tests/cli/one_version.rs`, `a_resumed_download_never_joins_two_versions`. It used to demand 206 for just this request.

## Tried and dropped

Counting a reader as new only once a range from the first byte was sent to its end. A small file fits in the socket's buffer, so it is sent to its end to a reader that has hung up. And it leaves the two programs.

No fix was found for aria2 resuming at a new gateway. Its requests are then exactly those of a player that seeks to a movie's index.
