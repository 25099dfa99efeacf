# Whose file it is

Release 0.4 recorded [a path and a hash](own-work.md) for each wanted name. That cannot tell a fetched frame from the user's own render that was handed in, so `get --delete` deleted both.
Only the chosen design was built.

| Option | Why not, or why |
|---|---|
| Mark only names that were free | The user may still save an equal file there, before or after the download |
| Add the modification time | A render that was handed in with `cp -p` has it too |
| Add the inode number | ext4 gives it out again at once |
| **Add the number and the time of birth** | Kept. The working file has both before it gets its name, so the mark can be saved first |

A mark still has 16 bytes: ten of the content, and six that say how it came there. So 0.4's records open unchanged, and their marks read as "found".

| Claim | A new version | The name leaves the share |
|---|---|---|
| Written | Replaces it | It is deleted |
| Found equal | Replaces it, and keeps it as `NAME.kept-N` | It stays, and is named |
| Only in a cached listing, or none | Is held up | It stays |

Without a way through, an old copy would never lose a file again. `--adopt` is the user's word that the folder is a copy: what is or was the share's counts as written, and other files in the way are renamed.
It cannot go with `--watch`, where it would bring the old rule back for good.

Whatever is displaced is first moved to a hidden name, and judged again there. That name has the key of the path's marks, so the next run can finish after a kill.

## Costs and limits

- One sync of the record for each group of files, and a second read of each file that is displaced. Neither was timed.
- FAT, exFAT, FUSE and SMB keep no identity. There [a file's time stands in](bugs/get-takes-an-equal-file-on-fat.md).
- Where two names cannot be exchanged, as on NFS, a replaced name is absent for a moment. A writer on another machine cannot be seen.
- Runs of different versions into one folder may take each other's open file for the user's. That fails or keeps a file, and loses none.
