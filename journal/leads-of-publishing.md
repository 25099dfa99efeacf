# Leads about `share`

| Lead | What was tried | Result |
|---|---|---|
| `rm -rf` fails beside a watch | The tester's script, once | It passes, so [that fix](bugs/rm-fails-beside-watch.md) holds |
| A publication fails if another owner publishes and prunes while it lists the newest version | Read only | `overtaken_or` makes the version again, for `share` as for `put` |
| A refused `--allow-shrink` has forgotten the missing disk | Read only | `Library::confirm` forgets a disk, and runs only after a publication |
| A watch publishes a frame that a power cut emptied | Read only | A watch syncs changed files by the same code as [a plain `share`](bugs/power-cut-publishes-empty-frame.md) |
| A rebuild brings back a dropped file | Read only | With no record it is the same as a backup, so it [stays refused](bugs/remade-directory-is-refused.md) |
| A download is shared whole on the publisher's device, and deleted | Real processes, with no mirror | Reads of an unchanged file exit with 6, until the main folder is shared again. Not mended |
| A fresh download cannot take back another owner's `chmod +x` | Real processes | It exits with 2, and names `--allow-revert`. A stale copy has the same events. Not mended |
| `prune` trusts the publisher's stamps | Rot in the publisher's disk image | [A loss, now fixed](bugs/prune-counts-on-a-rotten-file.md) |
