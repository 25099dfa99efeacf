# Readers make no hard links

## The problem

A version's entry has one flag: its file has other names. Readers took equal entries with that flag for one file. But a `cp -al` snapshot sets the flag on every file, so [separate files became one](bugs/get-links-unrelated-files.md), and an edit of one overwrote the other.

## Options

They were weighed by argument. Only the last was built.

| Option | For | Against |
|---|---|---|
| The publisher keeps the flag only where equal entries are one file | True hard links are linked again | A `--path` publication or a second owner sees only some of the names. Versions of 0.6 stay ambiguous, and a reader cannot tell them from new ones |
| An id for each file in its entry | Exact | A new format. The id must outlast a restore, and agree between owners |
| Fetch once, and copy locally | Sound for every version, old ones too | True hard links take more disk |

## Why this one

A wrong link loses work in silence. A missing link costs disk, and a full disk is an error that loses nothing.

A further name is an ordinary working file whose blocks come from the first name. So it keeps its holes, reserves its room and waits for other downloads like any other. If it then lacks its hash, it is fetched.

The mount gives each name its own inode. That removed its table of the name by which each thread had reached a shared one.

## What it cost

- The promise that hard links are linked again. A file with n names takes n times its size in a copy, and the time to write that. The kernel does the copying, so a file system with reflinks may share the room. That was not measured.
- The first `get` over a copy by 0.6 parts its links, and needs that room.
- The kernel caches a mounted file's pages once for each name that is read.
- `get` spends no more units than before.

A mirror's `newest` tree still links equal files. It is not for editing, but `cp -a` of it carries those links along.
