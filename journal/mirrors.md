# How a mirror gets its copy

## The problem

An appointed peer needs the share's files, again at each new version, and may be asleep when the
owner asks. The owner wants to know when the copy is complete. Any special path for copying would be a
way for bytes to leave a peer without being counted or revocable. So a mirror is an ordinary holder, and
downloads with the same code as `get`. What changed is who decides that it should.

## First design: the owner places orders

`share` and `mirror add` granted each mirror a capability with a count for three passes: an *order*. The mirror
found it among its holdings, downloaded, and revoked it. The ledger was both the queue of work and the record that the
work was done, with no new message or state. We liked that economy, and it was the mistake. An order records an event,
and what the owner cares about is a state. Every way to lose the event was a bug:

| Case | Result with orders |
|---|---|
| `share --wait` fails as a mirror is down, and is run again | The version is unchanged, so no order is placed, and a wait for no orders succeeds |
| A kill between publishing and ordering | No order is ever placed |
| A full disk | Retries use up the count, and an exhausted order is no longer work |
| The mirror's files are deleted, then `share --wait` | Success, with no copy |
| Any of these | `mirror list` shows only the appointment, so it looks normal |

Repair had already needed an exception: a mirror that withdrew a damaged file was allowed to order for itself.

## What we chose: the exception became the rule

The ledger says what a mirror should hold (its appointment, in the newest version), and keeps the mirror's last report.
The mirror compares the two, grants itself what it needs, and reports. It remembers nothing between attempts, so a kill anywhere
costs only time. Owners grant nothing, and the count of a mirror's capability no longer matters: if it runs out, the mirror grants another.
That gives the mirror nothing new, as it is sent every version anyway, and the copy stays counted, audited and ended by `mirror remove`.

Only this design was built. The others were rejected on paper:

| Option | Why not |
|---|---|
| Keep orders: place them again on a repeat, and top them up | Mends the first and third case. The kill needs someone to notice the missing order, which is the new design |
| The ledger places the orders as it publishes | No kill can lose one, but they can still be used up or revoked, and a publish costs a capability for each mirror |
| The owner asks each peer how it stands | Says nothing about a peer that is down, which is when the owner most wants to know. Peers would need a rule on who may ask |
| Watch the count, or read a file through the mirror | A peer that adopts a copy spends almost nothing, and one file proves one file |

### A report must be newer than the question

"Complete for this root" is not enough for `--wait`: it may be a week old, and the disk may have been swapped since. Each
publication or appointment, even an unchanged one, takes a new *revision*. A mirror reads the revision before it looks at its
disk, and quotes it in its report. The wait accepts only its own revision or a later one. No clock is involved.

A nudge could have asked for the check instead. But any member may nudge, and could then have a mirror look at a million files and write
to the log four times a second. A nudge only makes the mirror read the ledger.

A check drops bad files from the library and clears their notes. So a mirror whose report says "complete" takes that back
before it checks. Otherwise a kill in between would leave a file missing, and no sign of it anywhere.

### Looking after the copies

At first a restart checked nothing if the report was complete, lest an adopted disk that is mounted late be fetched anew. But then a mirror
whose files were deleted while it was stopped stayed `complete` with no file. A needless fetch is the smaller harm. A start now looks at every
file's size and times. That look writes nothing and reports nothing unless a file fails it, so a restart of many peers adds no log entry.

Rot changes neither size nor times, so a mirror also rehashes. It uses the code that serves, so the stored trees are checked too, and a failure
is withdrawn and repaired just as when a read finds it. It reads directly from the disk: the page cache can hide rot, and a pass through it would evict
what holders are reading. A pass starts at a random place. A stored position would be exact, but is one more file to keep right across versions.
The pace of 4 MiB a second is a judgement, and was not measured against serving.

`mirror verify` is a new revision with a mark in the ledger, which only a complete report for that revision or a later one removes. A message to the
peer would be lost in a kill, and the waiting command would then take the next report, made from sizes and times alone, for its answer.

Each share has a task of its own, 16 at a time, since the ledger allows a mirror 64 open capabilities. Each also hashes on threads of its own,
because a common pool takes a new job only when the last has nothing left to steal.

### Missed versions

Our first sketch copied only the newest version. That would have been a step back: capabilities are pinned to a version, and with orders a
mirror that slept through two publications served both afterwards. So the ledger keeps a share's last 16 replaced versions, and a mirror may
copy those that appeared during its appointment. It does so oldest first, as each reuses the files of the one before, and on a best-effort basis: an
owner serves in place, so what it has overwritten may be gone. Copying exactly the versions that live capabilities name would
be better, and needs an index by version that the ledger does not have.

A capability for copying that a mirror already holds is used before a new one is granted. That lets a failing copy retry without two audit rows each time,
and it also carries out the orders in homes that the first design wrote.

### Publishing comes last

`share` used to publish, and then tell its library to serve the version. A kill in between left a newest version that nobody
served, which no mirror can mend. The library is now told first. A new share gets its number only by being published, so there the order stays;
it has no mirror or holder yet, and the same command finishes it.

### What it costs the grantors

An idle peer asks one question every 60 to 90 s, as before: by arithmetic, 400 a second for 30,000 peers. A copy adds one log entry for its
report, and one more for each 5 s that it lasts. A failure that repeats quickly adds none. Pushing changes down the refill link would
save the 90 s after a lost nudge, but a push is lost with its connection, so the question would have to stay.

## A folder that shrinks

A dropped network mount looks like an empty folder. `share` refuses a folder with under half of the newest version's files. It compares
counts and not paths, so that renaming a top folder is no loss. The check runs after the scan and before the library is written. Run later,
it would have left the empty version as the one whose hashes are reused, and the next `share` would have hashed everything again.

Counting files missed a disk of a few large plates inside a folder of many small notes. So bytes count too, unless their files are still there and only
smaller. No fraction catches a small disk, so `share` also records the mount points that it crossed, and refuses when one is gone with its files.

A first share of an empty folder is published, with a note. It replaces nothing, and a folder that will be filled later is a fair thing to share.

## Still open

A file of an older version that the newest no longer has is neither rehashed nor repaired.
