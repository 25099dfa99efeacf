# Deleting a replaced file needs proof

## The problem

A receiver keeps each file that a delivery replaces under a hidden name, and serves it for the versions that have it. On a busy share that is often the only copy, as a mirror skips versions and is behind with the granted ones. `prune` deleted them all, unless a tag had no mirror. Beside twelve jobs it lost [about half of the granted takes](bugs/prune-deletes-a-kept-take.md), with no fault.

## The rule

A hidden file goes only if no version that stays has its bytes, or each path that has them has another copy. One that was written to under its hidden name goes only if some version had those bytes.

`crates/mirror/src/gc/hidden.rs` decides this, for `prune` and for the sweep of revoked writers. Only it can make a `Spare`, and only a `Spare` can be deleted. Stores have their rule beside it, in `plan.rs`.

- **The files are listed first, and then the versions.** A file is hidden only after its last version is known to the group, so no grant or retake during the prune can slip between the two.
- **The versions that stay are more than the ledger's list.** That list lacks a version beyond the last 17 that no mirror has reported whole. The history has those, and marks where the last prune cut. Every device now keeps their records, and mirrors their files.
- **A mirror counts only after its own prune**, and only for its store. Before that it may have the bytes for a version that is about to go. An adopted folder may be the shared one, or be overwritten by its user.
- **No two devices count on each other.** A mirror that frees files counts on the publisher's files under their real names, and never on hidden ones.

## Options

| Option | Result |
|---|---|
| Keep all while any pinned version lacks a mirror, as for tags | Not built. On a farm some grant always lacks one, so nothing would ever go. It also trusts a count, which a mirror of other paths satisfies |
| Keep a file by the time in its name | Not built. It rests on a clock, and says nothing of grants or reverts |
| Keep every file that a staying version has | Safe, but the receiver holds each tagged and granted take for as long as the mirror does |
| **That, but a mirror's word frees it** | Chosen. See the numbers below |

For bytes that no version had:

| Option | Result |
|---|---|
| Find the hash of every hidden file in some recorded version | It reads all that it deletes. Another owner's prune takes the records of an earlier publisher, whose hidden files would then stay for ever |
| Compare the file's time with the time in its name | It misses a save in the same second, which the tester's script makes |
| **A digest of size and time in the name, and the hash only if that differs** | Chosen. A copy of the folder that loses its dates costs one reading. Names from release 0.8 have no digest, and go by the hash |
| Rename such a file to `.countdown-kept-` | Not needed. Both names are hidden, and only the first moves up when a delivery deletes its folder. Each prune names the file |

## What it costs

All figures are from one run each, on four cores that other builds were using, with the files in memory. Release 0.8 is a release build, and the fix is an optimized debug build.

| | 0.8 | Now |
|---|---|---|
| Granted takes lost, with twelve jobs, a grant after each take and prunes without pause | About half of 1,700 to 2,000, in the tester's runs | 0 of 1,013, after 19 prunes that all exited with 0 |
| The same farm for 30 s with a grant after every fourth take: takes | 1,645 | 1,167 |
| Most replaced files that were there just after a prune | 66 | 416 |
| Replaced files after the first prune once the jobs had ended | 0 | 0 |
| `prune --keep 1` of a share of a few files | 0.14 to 0.45 s | 0.23 to 0.48 s |
| The same with 20,000 files, and 200 replaced ones of 1 MiB that it must read | 1.25 to 1.45 s | 1.69 to 2.28 s |

The replaced files grew for as long as that farm ran. Each grant pins the takes of all twelve shots, and a mirror puts off granted versions for the newest. So the receiver's disk is bounded by what live capabilities, tags and the prune's own options keep, and not by the mirror's speed. It is free again at the first prune after the mirror has caught up. The lower count of takes was not traced, and the two builds and the other load differ too much to say that the fix caused it.

With no mirror, `--keep-within 7d` now really keeps a week of takes on the receiver, and reads each at every prune. Going by size and date instead would spare that reading, but adds a guess, and was left out.

The sweep looks only at the newest version and the last 16 that changed the writer's folders. The full list would have each failed job page through the share's whole history. So a staged file can still be swept if its log line is lost, it was replaced before any mirror had it, and 16 more versions have changed its folder.
