# `mirror add` succeeds on a peer that has adopted the shared folder itself

Area: mirrors. State: fixed.

## Found by

A lead of [an independent tester of the late fixes](../tester-of-the-late-fixes.md).

## How it showed

A peer adopts the very folder that the owner shares, and `mirror add` exits with 0. The owner deletes a file, and a pinned grant's read of it exits with 6.

## Cause

An adopted folder is the mirror's copy, and `mirror add` does not ask whether that is the original. [`share --wait` does](wait-counts-an-adopted-source.md).

## Fix

After its wait, `mirror add` compares the marks of the adopted files with those of the publisher's, stores nothing, and exits with 6 if they are the same files or a mount hides that. A peer that means to serve them says `mirror adopt --in-place`. Earlier adoptions count as so stated.

It costs each `mirror add` one question to the mirror, and for an adopter a look at each file on both sides. If the publisher is off, the command says that it could not compare.

## Tried before

No file can outlast its deletion without a second copy, and a peer adopts a folder so as to have none.

One was built and taken back: `mirror add` ended with the wait of `share --wait`, for each folder that its home had shared. The script passed, and ordinary work became worse. In one run each, a peer had adopted the shared folder, which held 6 MiB:

| The adopter's home | Release 0.6, and without the change | With it |
|---|---|---|
| Has room | Exit 0, and a store of 12 KiB | Exit 0, and a store of 6,164 KiB |
| Has 8 MiB for stores | Exit 0 | Exit 6 |

Two of the five tests in `adopted_sources.rs` failed too. The options, of which only the first was built:

| If the adopted file is the original | Why not |
|---|---|
| The mirror stores it, as for `--wait` | A server that adopts what a workstation shares over NFS would copy the share into its home. Two tests in `tests/cli/mirror_upkeep/adopted_sources.rs` require that `mirror add` stores nothing |
| `mirror add` fails | It would fail for that server, which does keep the share readable while the workstation is off |
| The mirror links it into its store | That works only on one disk, changes the owner's status times, and follows an edit in place |

## Test

`mirror_add_fails_for_a_peer_that_has_adopted_the_shared_folder_unless_it_has_said_so` and `mirror_add_takes_an_adopted_true_copy_and_stores_nothing` in `tests/cli/mirror_upkeep/adopted_sources.rs`.
