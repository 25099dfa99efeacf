# What a wait confirms, and who must confirm it

This replaces the first part of [waits on a farm](mirrors-of-a-farm.md).

## The problem

After `--wait`, a job deletes its files. Independent testers wrote eleven scripts against release 0.6. Three lost a confirmed file, and most of the others failed a wait or a read with healthy mirrors. There were three causes:

- Whoever had published last was no mirror, and whoever had published before was one like any other.
- A wait named its files by a version, which a prune can take.
- A mirror confirmed any copy of the right bytes, whatever was about to happen to that copy.

## The rule

Every mirror that an owner has appointed to a file's path must hold the file. A file with no such mirror needs one device that keeps a copy because it has published. The device that waits never counts.

## Who is asked

| Option | Verdict |
|---|---|
| Every device that has an appointment in the ledger | A laptop that published once fails every wait |
| Only those that an owner appointed | A job's wait fails where the server that made the share has the files. Two receivers cannot appoint each other, since one of them is always the publisher |
| Count the waiting device, if it is an appointed mirror | Exit 0 with one copy |
| **The appointed, and a former publisher only for what they do not cover** | Kept |

Publishing erases a device's sponsor, but the role's givers still show that another owner appointed it. Format 8 also keeps the sponsor of a device that appointed itself. If such a mirror published under an earlier format, add it again.
A mirror of some paths becomes one of all paths when it publishes, as before. Nobody asked for that, so it then counts as a former publisher.

## A publisher fetches what is awaited

A publisher copies nothing by itself and makes no report. So a wait asks it directly, and it first fetches those of the files that it lacks.
Having it copy every version as other mirrors do was rejected: a server that took a share over would store each of its own files twice. Failing the wait was rejected too, since with two receivers one of them has always just published.
It needed one change to the ledger, so that a publisher may grant itself a copy of a recent version. It is an owner, and could grant itself that anyway.

## A wait has its own list

`share` lists its files before it lets a prune in. `put` names the files that it delivered. The mirror answers with those that it lacks, so a second question is shorter. A wait for a whole share that nobody overtakes still goes by the report alone.

A writer may not read, and must not learn from a wait what the share has. So the receiver takes only files that came over that connection, or that its own paths have in the newest version. After a wrong guess the writer must pay for a delivery before it asks again.

## Which copies are safe

**From a prune.** It was suggested that the mirror store the wait's manifest, under the lock that holds off pruning. That is not enough: the ledger may no longer keep that version, and the next prune would take it. But no prune takes the newest version that a mirror has stored.
So that version must name the file. The exception is a mirror that has completed the file's version or a later one. If its newest lacks the file, somebody has replaced it since.

**From an edit.** An adopted file counts only for its own path. An object for every further name would have copied all duplicates in an adopted folder into the home. So the mirror first reads the file at the name's own path, once in each run of `serve`.
Earlier versions may still rely on another name. Otherwise each rename in a working folder would copy the renamed files into the home, for versions that any edit there can break.

## Offers

The outgoing publisher gets the offer too, but its taking it excuses no mirror, as it may have only a few files. With three receivers the one before it may also have the only copy of a file.
So a publication waits for each owner that is ahead of all whole mirrors, for up to a second after the first mirror has taken the offer.

## What it costs

None of this was timed, as the machine was crowded.

- `put --wait` fails where no mirror covers a file. It used to succeed.
- A waiting `share` keeps the list of its files in memory.
- An owner's device that is ahead of the mirrors and was killed or cut off delays each publication by up to a second, or by up to 9 s if no other mirror takes the offer.
- A mirror whose adopted folder does not follow a rename stores the renamed files in its home.
