# A watch withholds, and only an owner excludes

This replaces what a watch does in [exclude-through-link-exposes](bugs/exclude-through-link-exposes.md).

## The problem

With the line `/latest/bids`, a file written to `latest/bids` lies at `v3/bids`, and must stay out when `latest` moves on. A watch added an `--exclude` for it. If the file was published already, the watch waited instead, unless any rule was new. Testers found two holes:

- A watch that [waited for one link](bugs/waiting-watch-forgets-link.md) stored nothing about another, and published the private file later.
- [Any new line](bugs/new-line-lets-link-withdraw-work.md), such as `*.bak`, let a stray link exclude published plates for good.

## The rule

A watch publishes nothing new at a path that a pattern has named through a link, until an owner excludes that path or allows the exposure. It takes a published file away only if the earlier patterns did not name it, so that the owner's new line must have.

## Options for a published file

| Option | Why not |
|---|---|
| Take out whatever is found | A stray link deletes plates from every copy that follows with `--delete` |
| Wait, as before | It holds up all other work. And a change that was written through the link is published when the link moves on |
| Freeze whatever is found, changed or not | `**/tmp/*` finds each plate by itself, so one stray link fills the share's list, and needs an owner even after it is gone |
| Compare with the newest version, and withhold only the difference (chosen) | A stray link that is removed leaves no trace. A changed file stays as it was published, as an unfinished one does |

## Options for where it is stored

| Option | Why not |
|---|---|
| Only in the watch's home | Another owner with a copy of the folder would publish the file. The earlier `--exclude` did bind every owner |
| The [mark](doubtful-excludes.md) for an owner with unknown rules | It refuses every other owner's new names, and so a farm's jobs |
| A new field in the ledger | It needs a new command, and its own limit and rules for a restore |
| Comments in the share's list of patterns (chosen) | `--exclude` refuses a comment, so no owner's pattern is taken for one. The limit, the restore and the check against a concurrent change are those of the list |

The list changes only with a publication. So the home also keeps each sighting until then.

## Two more holes, found while designing

- The search read the finished version, which lacks a file that is still being written. With [a rest of 60 s](rest-or-lease.md) that gap would have been wide. Unfinished files are now searched too.
- A watch that fails earlier, as at an outage or a name that cannot be shared, makes no version to search. After a failed attempt it now searches the disk. That lists every folder if a pattern starts with `**/` and has another slash, which is why it is not the usual way.

## What it costs

A plain `share` that meets a withheld path is refused until an owner decides, where it used to succeed. One with `--path` elsewhere is not, even beside a stray link that a watch has now published.
The code grew: the two limits and `leave_out` went, but the comparison, the stored sightings and the search of the disk came.
