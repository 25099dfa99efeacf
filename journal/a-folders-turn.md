# A folder's turn: a check and its act under one lock

## The problem

Six scripts of a tester lost a confirmed delivery, published a revoked one or hung. In each, something was checked once and relied on later: which folder receives, whether the writer is still entitled, whether `get` may replace a file.
The only lock was one for each home, taken after the rename. The options that were not chosen were ruled out on paper, so they have no numbers.

## The rule

A publication holds its home's lock, and then `.countdown/SHARE/turn`, which other devices and users share. A receiver takes both first. It then checks the folder and the paths, renames, and publishes or takes back.
`receive` takes both to change the folder. `get` takes the folder's for each file that it displaces.

## How long to wait

| Option | Verdict |
|---|---|
| Without end, as before | A suspended `share` hangs the farm |
| A fixed limit | Every `put` fails during a nightly `share` that hashes for minutes. That worked before |
| Take the lock from a silent holder | That is a lease, and the holder may wake |
| **The holder touches the lock's file, and a waiter gives up after 30 s without a touch** | Chosen. The clock decides only when to fail |

Waiters poll, since a blocked `flock` cannot be given up. So the receiver pauses for two polls between turns.

## Revocation

| Option | Verdict |
|---|---|
| Ask about the capability before publishing | The receiver can stall between the answer and the publication |
| Name the writers in the grantors' command | The soundest, but it changes the log's format and its replay |
| Keep each name's unit until the version | A window then bounds a version to 48 files of a writer, and waiting files starve the pieces of others |
| **Keep each capability's last unit until the batch is settled** | Chosen. `revoke --wait` waits for that unit. A count that is exact still suffices, as the unit is one that was used |

The next unit is taken before the last is spent, so there is no gap. No unit is held while the receiver waits for the turn. A writer whose refill takes over 200 ms waits outside the turn, and goes in a later batch.

A unit does not outlive its process. So a restart no longer publishes what was renamed: it asks what the newest version has, and takes back the rest. None of that was confirmed. The files go back to their staged names, so a repeat sends no piece again.
A publication that the grantors left undecided is tried again with its unit held, unless its writer is revoked. Until then, and while the receiver is down, `share` treats the noted files as unchanged.
Having `share` take them back was rejected: it may be unable to write there, and cannot know that a publication is undecided.

## `get`

Refusing `receive` in a folder that `get --watch` keeps would have passed both scripts. But that is how a second owner stays current, and it does nothing for a plain `get --replace` or for a `share` beside the watch.
The record already says in which version each path was published, so `get` compares that with its own version. A capability that is pinned to an older version has no number to compare. With `--replace` it still overwrites, as its user asked.

## What it costs

- Publications from two devices in one folder run one after the other.
- At least 10 ms between two batches of deliveries, and one more question to the grantors for a group that is tried again.
- `share` reads the receivers' logs in its folder. `get` takes a lock and reads the record's head for each file that it displaces in an owner's copy.
- Files that a killed receiver had renamed need their `put` again.

None of these was measured.

## What is left

- If a receiver is killed after it sent its publication, and the grantors accept that only after the restarted receiver has asked them, the newest version names a file that was taken back. Repeating the `put` mends it.
- The wait for a `prune` that is suspended in the same home has no end. It comes before the rename, so readers are not harmed.
- A `share` can publish the empty folders that a killed receiver had made on a file's way.
