# Mirrors without a tree, under an independent test

Someone who had written none of it tried [the mirror without a tree](mirror-without-a-tree.md), [one store for each group](stores-outside-a-home.md) and the check of adopted originals, on real processes as root. The machine was busy, so nothing was timed.

## What was found

| Kind | Find | New |
|---|---|---|
| Loss | [`unshare` counted rclone's cache](bugs/unshare-counts-a-cache-of-a-gateway.md) once that was given a size, also behind sshfs. Release 0.7 refused both | Yes |
| Loss | [`prune` counted a mount of the share](bugs/prune-counts-a-mount-of-the-share.md) | No |
| Wrong answer | [Exports at once swapped files](bugs/exports-at-once-swap-files.md) | Yes |
| Wrong answer | [An old home exported an undone version](bugs/old-home-exports-an-undone-version.md) | Yes |

All four are mended. An export also named an earlier take by a short hash, which `--version` does not take, and blamed the home for a destination that was a file.

## Which mounts count as a copy

| Rule | Verdict |
|---|---|
| Any that hashes rightly after a revocation, but for sizes that show a view | One option of rclone defeats it, and each new client would need a rule |
| Also sshfs, by its name | It showed rclone's cache, and the last copy went |
| Those with a status time of their own, as in release 0.7 | A program may make that up too |
| None that a program answers for, unless a local disk or folder is behind it | Taken. It deletes the early revocation, the wait of 3 s and two magic sizes |

So [a true copy on sshfs](bugs/unshare-refuses-a-copy-on-sshfs.md) needs `--last-copy` again. A question costs less than the last copy. NFS and SMB count as before, even if their server shows such a cache. davfs2 could not be tried, as the gateway answers its mount with 405.

## What held

- **The upgrade** of stores that releases 0.5, 0.6 and 0.7 had made, with two versions, a user's file in the tree and an edit through it. Three were killed nine times each, one of them on exFAT, and two had a full disk. Each set aside just those two files, and served its granted version. The kills of 0.5's store all fell before its tree was touched.
- **A new group's store** was made whole after up to seven kills, on a plain disk and on exFAT. On a full disk the mirror said so and its files could still be exported. Deleting the old store early lost nothing of the new group's.
- **Exports** from partial and stale mirrors, and of an earlier version, were then shared. None deleted or undid a file. A killed export and one onto a full disk finished when repeated.
- **Prunes on a full disk** freed it, and kept the old version if the new one could never fit.
- **`mirror add`** refused a link, a bind mount, bindfs, an overlay and hard links to the shared files, and took true copies.
- Thirteen scripts of earlier finds about pruning and adoption all passed.

## Seen, and left

- A store on a full disk cannot be followed into a new group, so `prune` frees nothing there until a little room is made by hand. On exFAT it needs room for a second copy. The mirror serves and exports meanwhile.
- If one home goes into a new group, prunes there and comes back, it does not serve the pruned versions, though the first store has their files and manifests. Reads exit with 6. A rehearsal uses a copy of the home, and is not affected.
- A store that is upgraded and restored in one step is another group's, so it keeps its old tree until it is deleted. `mirror list` names it.

## Removed tests

Two had covered rules that still hold, and are back: `unshare` counts hard links to a mirror's files, and judges bindfs by the folder behind it. The others were judged by their names, and concern the tree or have a successor.
