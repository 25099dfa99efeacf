# Going on after a restore

## The problem

A restored group's newest version may be older than a folder. So a folder that had all of that version, or of a later one, was published blind, as if the share were empty. A tester found three rules that this skipped: an emptied folder deleted its earlier tasks, a skipped file left the share, and deletions went unnamed. Only a whole folder could be published blind, so owners who had only ever used `--path` were told to share everything, private files included.

## The options

All but the last were rejected by reading, and not built.

| Option | Why not |
|---|---|
| Add each missing rule to the blind run | The next rule would be forgotten too |
| Compare with the backup's version, and let the folder win | That version may be pruned. A spared or skipped file would go back to the backup's bytes, tasks from after the backup would be lost, and `--path` would revert the rest |
| Treat every folder as unsure | The usual restore, with one owner, would need `--allow-revert`, which also lets withdrawn files out |
| Build on the version that the folder's record equals | Chosen |

## The rule

The folder's own last version stands in for the newest, and the run is an ordinary one. The home usually has that version, whatever the group has forgotten. A new home needs it only to keep a path, and then falls back on the second option.

Three things still differ from an ordinary run:

- Another folder may have published later still. So the lists of withdrawn files are checked against the whole version, also outside `--path`, where a match [refuses the run](bugs/restore-deletes-a-file-that-was-put-back.md). So are the names that another owner may have excluded: the first build checked only those under `--path`.
- The record is written only after publishing. Written before, it would pass to the new group, and after a kill the folder would seem behind the backup.
- A job or a watch could now be the first to publish, with nobody choosing the latest folder. They are refused while a peer holds later work, unless they go on from a later version themselves. That proved too little: [a silent mirror, the home's own later version](bugs/job-passes-over-a-stopped-mirrors-work.md) and [another owner](bugs/job-passes-over-an-owners-later-work.md) now refuse them too.

## What it costs

The first `--path` walks the whole version once if anything was withdrawn since the backup. A first `--path` or watch asks the peers one question. A kill between publishing and recording leaves the folder unsure, so a further edit of a file that it has just published is refused until `--allow-revert`.

A folder at a later version may still be older than a mirror's. The mirror then sets its copy aside, as before.
