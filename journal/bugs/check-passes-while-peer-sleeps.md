# `unmount --check` passed a mixed job while the publisher slept

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A job read two versions of one file, a third version came, and the publisher was paused. The check exited 0.

## Cause

It gave the mount 5 s to answer for an attribute, and took silence for "not mixed". Before an attribute the kernel asks for the top folder's time, which waited longer for the peer.

## Fix

A check that was not made fails. Whether the mount is alive is asked with `statfs`, which waits for no peer, so a sound job still passes. The cost: `unmount` waits for a sleeping peer as any call does.

## Test

`one_version::unmount_gives_its_true_verdict_while_the_publisher_sleeps` in `tests/cli`.
