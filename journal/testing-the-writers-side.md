# Testing the writer's side of deliveries

An independent test of [Python's deliveries](a-batch-is-a-folder.md), [the put of a fetched folder](a-put-sends-only-edits.md), `--trim`, messages and lost loans, on real processes over loopback.

## What was found

| Find | Kind | State |
|---|---|---|
| [A put left out its user's own files](bugs/put-leaves-out-the-users-work.md), in four ways | Wrong answer, and a refusal | Fixed |
| [A trim left another's frames, or another receiver's](bugs/trim-leaves-frames-in-silence.md) | Wrong answer | Fixed |
| [A copy of a home ended live loans](bugs/copied-home-ends-a-live-loan.md) | Refusal | Fixed |
| [A trim misses what the receiver's folder lacks](bugs/trim-misses-a-receiver-that-is-behind.md) | Wrong answer | Open |

All came with release 0.8's changes. The first fix of `--trim` missed names in Unicode form NFD, which a trial of its neighbours found.

## Which files a put may leave out

| Option | Verdict |
|---|---|
| Any with the bytes that the folder last had | The first rule. It took a new render for an untouched file |
| Also the user's own, while their inode and time are as they were put | An untouched frame that the owner had deleted would be left out beside a new log, and `--wait` would not cover it |
| None in a folder that is not the record's own | A copy that was restored to its path would undo a colleague again |
| Only the very files that `get` wrote | Chosen. Each other case is sent, or becomes a question |

## What held

- All Python tests, with the newest and the oldest fsspec, and 32 stories from release 0.6 about Python, `run` and `get --watch`.
- A transaction raises through `simplecache`, `filecache`, `blockcache` and `dir`. The exception for Lightning and PyTorch cannot lose a file, as long as those functions write one: that file is delivered by its own clean close, or not at all.
- Nested deliveries, a fork that outlives the block, a read-only subfolder, and a block that changes into its folder. An open SQLite database fails the delivery, and is kept.
- Six puts in a folder that `get --watch` updated, each after a colleague's edit. A fetched folder on FUSE, and another at its path. A trim of 201 frames.
- Two files of 40 MiB cost `put` 0.17 to 0.21 s of processor time, and release 0.7 0.17 to 0.20 s, in six runs each. The machine was too busy to compare waits.
- A message with a line break and an escape is shown escaped, and only to owners.

## What stays

- A pool that is still working when the block ends has its finished files delivered, and the block succeeds. Only its later writes fail. Between two files, nothing shows that a worker has more to do.
- `--replace` in a fetched folder replaces a colleague's file whose name is new to the folder, as in release 0.7. A job that fetches plates and replaces an earlier render looks the same.
- `get` renames a file that the user has put to `NAME.kept-1` when a colleague replaces it, and says so. The next `put` sends that file too.
- A folder that is moved, updated and moved back has its older record, so an edit can conflict falsely until the next `get`.
