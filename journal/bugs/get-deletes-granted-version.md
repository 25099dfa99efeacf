# `get --delete` took the only copy of a file that a pinned grant named

Area: get. State: fixed.

## Found by

An independent tester of reading, at 80544e2a.

## How it showed

A device kept a copy with `get --delete`, and shared it on as `onward`. It granted that version, and then published one that left `a` out.
When `a` left the first share, `get --delete` deleted it with exit 0. The grant could no longer read it, and no copy was left.

## Cause

[The earlier fix](get-deletes-in-another-share.md) spared only the newest version of each other share. It read no earlier ones, as a watched share can have a hundred thousand.

## Fix

The group knows which versions matter. `get` asks it for those that a holder's capability names, and spares their files too, also in the share that it fetches.
A folder that several versions have is read once. With no answer from the group, every version in the library counts.

A pinned grant can outlive a file's bytes, as after `--replace`. Sparing by name would then hold the new bytes for as long as the grant lives. So a file that was saved again is hashed, and is spared only if it still has the version's bytes.
Its time alone would not do: a file that was only touched is still the grant's only copy.

The cost: an update that deletes or replaces anything makes one query, and one more for each share in the device's library. A device with no library makes none.

## Test

`copies::whose::what_only_a_granted_version_has_is_spared_until_the_grant_is_revoked` in `tests/cli`.

## Tried and dropped

Deleting the file once a mirror holds the version was rejected by argument. A mirror's last report is no proof of a copy, and a file that stays costs only disk.
