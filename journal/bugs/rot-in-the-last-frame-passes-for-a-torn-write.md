# Rot in the log's last frame passes for a torn write

Area: grantors. State: limit.

## Found by

Reading the code, as [previews](../overlapping-syncs.md) were built.

## How it shows

A bit flips in the last frame of a log. The next start cuts the frame off, and calls the folder unproven. A group mends that from its other members. But a sole voter asks for `--vouch`, its operator knows of nothing wrong, and an acknowledged entry is lost without a word.

## Cause

A bad frame was damage only if another followed it.

## Fix

The witness moves only after a sync. If it is at the frame that is bad, that frame was whole once, so the folder is damaged and is set aside. A preview that has rotted is gone with [previews](../taking-previews-out.md).

After a reboot there is no witness, and the limit remains. A frame that was synced and then lost a sector has the same bytes as one whose sector never arrived. Only a second write, synced before the acknowledgment, could tell them apart, and that doubles every commit. A mark that is written later, with no sync, is lost in the very power cut that raises the question. A clean stop most often ends the log with a frame of hints, whose loss is harmless.

## Test

`every_flipped_bit_is_damage_except_in_the_last_frame_after_a_reboot` in `crates/storage/tests/store.rs`.
