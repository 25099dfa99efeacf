# `aria2c -c` joined two versions through one gateway

Area: gateway. State: fixed.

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

## At a new gateway

aria2 still joined two versions there, and so did curl and wget if another program had read the file first. The part outlasts the gateway, and the record did not.

The device now records which contents of a path went to those three tools. They may resume only if there was just one. They are known by their user agents, since their requests are exactly those of a player that seeks.

The cost: one sync for the first download of each content, and 16 bytes for good. Once two contents of a path were downloaded, those tools resume it only at a URL with `?hash=`.
If [the record](deleted-cache-joins-versions.md) is deleted or cannot be written between the two attempts, or the part is from release 0.4, the record lacks the first content.

The test is `a_part_from_an_earlier_gateway_is_resumed_only_if_the_file_is_the_same`. The real aria2 exited 22 for a changed file, resumed an unchanged one, and fetched a changed one afresh over four connections.

Two designs were rejected by argument. To refuse aria2 every bare range needs no record, but ends its resuming after a top-up. To keep the whole table on disk would refuse players for good on any file that has changed.
