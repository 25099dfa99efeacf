# One record of what was sent

## The problem

A bare `Range` does not say which bytes its reader has. Release 0.6 guarded against joining two versions with two records. One was in memory, for every tool, but only under a following capability. The other was on disk, for five user agents, and the portal kept one for each link.
Testers found four ways between them: [a closed range or rclone after a restart](bugs/portal-resumes-in-other-version.md), [a tool with another name](bugs/unknown-tool-joins-versions.md), and two refusals of honest work, [a resume](bugs/portal-restart-refuses-resume.md) and [a new player](bugs/changed-movie-never-plays.md).

## The rule

A home has one durable record, by share and path, of the contents that its gateways and portal have sent. `gateway/src/resuming.rs` judges a request by that path's history alone. The table in memory and the list of tools that resume are deleted.

The list that remains, in `tools.rs`, names players. It errs the other way: a tool that it lacks is refused, where one that the old list lacked got wrong bytes. A player is redirected to the hash where the URL can change. Elsewhere it is neither judged nor recorded, as it takes no part from one URL to another.

Reading the rule for neighbours gave four more, each now in a test:

- A part that was fetched with `?hash=` was not recorded, and could be resumed at the bare URL.
- `If-Unmodified-Since` counted as naming the bytes, by dates that a restart forgot. Rows now hold the date that was sent.
- A tool that reads a file's end and then its start got the start from another version. Rows say whether a later bare range was sent.
- A row that the disk refused was dropped. It stays in memory, and is written with the next one.

## Options

| Option | Why not |
|---|---|
| Redirect every reader to the hash | curl without `-L` saves an empty file, and exits 0. rclone goes back to the first URL anyway |
| Redirect players under pinned links too | A unit for each file, which doubles the cost of a sequence of small frames |
| A record for each link | A second delivery is usually a new link, fetched with `wget -c` into the same folder |
| Take a request from the first byte for a new reader | [aria2 defeats it](bugs/aria2-joins-versions.md) |

These were rejected by argument, and not built.

## What it costs

- Once a device has sent two contents of a path, no tool but a player or Python can seek, resume or fetch in parallel there without the hash or `If-Match`. That is for good, under pinned capabilities too, and for a viewer that never had the first content. rclone's parallel download sends just what its resumed one does, so no server can serve one and refuse the other.
- One sync for the first reply of each content, for all tools but Python and players at a fixed URL. Each of their requests reads two of the record's 256 files. A row is 40 bytes, and was 16. Neither was timed then. The sync [proved to be a quarter to four fifths of a small file's time](tools-of-this-release.md#the-gateway-syncs-once-for-each-file).
- A player's redirect costs a following link one unit.

A part from another device is still unknown. So is one that was sent while the disk refused rows, if the process ends before the disk recovers. To refuse every download while the home is full seemed the greater harm.
