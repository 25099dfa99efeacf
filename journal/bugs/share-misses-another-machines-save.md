# `share` missed another machine's save

Area: publishing. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

On a disk whose attributes are cached, another machine saved a file in place. `share` exited 0 with the old version, which could no longer be read.

## Cause

The scan took the cached size and times. Only a file that looked changed was asked of the server.

## Fix

The scan asks the server about every name. On a remote disk that is one more round trip for each name, which was not measured. A local disk ignores the flag.

## Test

`another_machines_save_is_published_while_its_old_size_is_cached` in `tests/cli/publishing/ordinary_work.rs`.
