# No publication goes round the three-way rule

## The problem

Independent testers of release 0.6 showed 23 ways in which a plain `share` undid confirmed work or published a private file, with exit 0. Few were faults of [the rule](a-folders-record.md). Most were paths that never reached it:
a "fresh" run dropped the record and skipped the traces, an exclude dropped its rows, a skipped file was simply absent, and the ignore file always counted as new.

## Rows that lapse

A path can leave the share with nobody deleting it: by an exclude, an `unshare`, or a version that is given up. Release 0.6 forgot such a row, in three places, so that the file would be published again.

| Option | Why or why not |
|---|---|
| Keep the row as it is | The folder is then "behind", and never publishes the file again |
| Leave a trace for each excluded file | Every other owner is refused once the exclude ends |
| Keep the content as a noted change | A killed run looks the same, and would leave traces of files that were never published |
| **Mark the row as lapsed** | Chosen, and the only one built |

A lapsed row counts as never had, unless the share has the same content again. If the folder has lost the file, that leaves a trace. If it still has the file, the traces are asked, and only one that is later than the row refuses it.
Without that last condition, a sole owner who had ever put a file back would be refused after each `unshare`. The mark is a third value of the byte that said "unsure", so old records need no migration. Release 0.6 calls a record with such a row damaged.

## The ignore file

A folder's text takes effect only if it differs from the record. The head keeps the text's hash, since a file that lists itself or is a link has no row.
The first plan had a stale folder obey the share's text alone. But its user would then see `*.mov` in the folder's own file, and have a movie published. So the outdated text still keeps the folder's files back, as unread paths, and deletes nothing.

## After a restore

The suggested mend was to delete the case of a folder that is ahead of the backup. That refuses every sole owner's first `share` after a disaster, and teaches the options that replace everything. The bug was only that numbers of different groups were compared.

| Option | Why or why not |
|---|---|
| The record lists its versions' roots | A watch makes thousands between backups |
| Look for the backup's version in the library | A prune takes it, and a mirror has it without having built on it |
| Compare the dates | No promise may rest on a clock |
| **A restore records, for each share, the backup's group and version number** | Chosen. The same list tells whether a remembered exclude is older than the backup |

A group that release 0.6 restored has no such list, so [no folder counts as later than its backup](bugs/group-restored-by-0-6-compares-bare-numbers.md).

The record also keeps the last patterns, for a home that is lost. An owner that the backup lacks is known by one more row in the list of withdrawals, which already goes with every version. It carries no pattern, since mirrors hold that list and patterns are for owners only. So it causes a refusal of new names, and not an exclude.

## What it costs

- Each changed file and the folders above it are synced. Over 1,024 of them, their whole disks are. This was not timed, as the machine was overloaded.
- A `--path` run that adds a file, in a folder that is not the whole share, reads its whole record to look for a rename. Deliveries do not.
- Each file that was published and is now excluded costs one `stat` in a run that covers it.
- An old folder that shares an ended name again is refused if it has a withdrawn or replaced file.

## What is left

A withdrawn file that is copied, and not renamed, to a new name is published: many frames have equal bytes. A sole owner who puts back a file that release 0.5 withdrew over 17 versions before the upgrade needs `--allow-revert`.
