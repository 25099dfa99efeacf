# Where a loss may be a slip, `share` asks

This replaces [the rule by harm](emptied-by-harm.md).

## The problem

That rule had two outcomes for a job's lost file: it went or it stayed, both with exit 0. So each slip had to be told from its ordinary twin, by extensions, digits in names, directories' dates, equal files and the kind of disk. Two rounds of testers found errors on both sides of nearly every such guess.

## The table

`tests/cli/slips_and_twins.rs` has the slips and twins of the earlier journal files, and was run on three programs. Each story shares twice.

| Story | Release 0.6 | The rule by harm | Now |
|---|---|---|---|
| The next task replaces most of a job's files | Stays | Stays | Stays |
| The same, and one frame is rendered again | Stays | **Lost** | Stays |
| A job keeps more assets than it had frames | **Lost** | Stays | Asks |
| A lone frame beside a texture, or a lone black frame | **Lost** | **Lost** | Asks |
| A job deletes a file and adds a frame | Goes | **Served, exit 0** | Asks |
| A job trims a frame, also beside retakes or renames | Goes | Goes | Goes |
| A main folder is emptied but for its scene | **Lost** | **Lost** | Asks |
| A rebuild drops a file, under `--path` | Goes | **Served, exit 0** | Asks |
| A backup with no record and no dates is put back | **Lost** | **Lost** | Asks |
| The next card is copied to a new directory at the same path | Refused | **Replaced** | Refused |

## The choice

A third outcome: the file stays, the new work is published, and every `share` exits with 2 until the owner answers. The record keeps the question as an `InDoubt` row. Otherwise a farm's retry, which has no new work, would delete the file or exit with 0.

Four facts raise the question: the record is gone, no file is untouched, most files are gone, or a job adds a file beside the lost one. No name is looked at.

A count remains, and can only spare a file. It also picks the cases that stay with exit 0, which are those of release 0.6. Without it either every farm with a scene file would begin to fail, or a job's deletion would stay served with exit 0.

A question needs two answers, so `--keep-deleted` is new. It is also the only sound mode for a scratch folder under a watch.

A new directory at the old path is a new folder again, as in release 0.6. A rebuild, the next card and a plain copy of a backup are the same events, and a replaced file cannot be both kept and published.

## Options that were dropped

These were worked through, and not built.

| Option | Why not |
|---|---|
| A job never deletes unasked | It is the shortest rule, but refuses `rm frame; share --path shot` |
| Every doubt exits with 0 and a note | Nobody reads a farm's notes, and release 0.6 had withdrawn the file |
| Every doubt publishes nothing | The task's frames would be left on a scratch disk |
| A lost record asks only if a directory's date went back | A copy that loses those dates deletes later work |

## A wrong first try

A folder counted as a job's only after its first `share`. An existing test showed that a job may begin with `get`.

## What it costs

With a mirror, these exit with 2 where release 0.6 deleted: a job that deletes one file and adds another, a folder that deletes most of its files, a rebuild that drops a file, and an `rsync --delete` that takes the record and a file. A build that deletes its directory, or loses its record and goes back to earlier bytes, [is refused](bugs/remade-directory-is-refused.md), as in release 0.6.

[Two slips remain](bugs/scratch-folder-passes-for-a-trim.md), as in release 0.6.
