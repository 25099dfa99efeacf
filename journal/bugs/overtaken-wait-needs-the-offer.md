# An overtaken `--wait` fails if no mirror took its version's offer

Area: mirrors. State: fixed.

## Found by

[A trial of mirrors](../trying-mirrors.md): 1 of 66 waits with two owners, and 2 of 68 while the mirror was being killed.

## How it showed

The wait exited 6 with "has not confirmed these files", though the mirror had them in a later version. Nothing is lost. Run the command again.

## Cause

The mirror is asked for the files of a version, and needs that version's manifest to know them. One that missed the offer goes straight to the newest.

## Fix

A mirror that lacks the manifest asks the waiting command for it, as in an offer, and looks up those hashes in its inventory. It does not store that manifest.

## Test

`an_overtaken_wait_succeeds_though_the_mirror_missed_its_offer` in `tests/cli/mirror_upkeep/farms.rs`.
