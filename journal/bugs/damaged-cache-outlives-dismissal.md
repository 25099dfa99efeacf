# A dismissed on-demand mirror kept a share's bytes behind damage in its cache

Area: on-demand. State: fixed.

## Found by

An independent tester of serving.

## How it showed

128 KiB of a cache file were zeroed while the mirror was stopped. After `mirror remove` had exited 0, all 3.4 MB of that share were on its disk.

## Cause

Loading stops at the first head that makes no sense. A file was then judged only by the records before that.

## Fix

A file is clean only if its known records reach its end. Any other is rewritten, which also covers a write that was cut short.

## Test

`what_lies_behind_damage_leaves_the_disk` in `crates/content/tests/content/cache.rs`.
