# Telling the players of a playlist apart

## The problem

A player is redirected to its file's hash, and stays there when it seeks. A player of HLS or DASH does not: it opens each segment afresh, at the playlist's address for it, with a bare range. So [the record of what was sent](one-record-of-what-was-sent.md) could not tell a new player from one that had the first half of an older reel, and [refused both for good](bugs/changed-hls-movie-loses-segments.md).

## The rule

A player that asks for a playlist is redirected to `SECRET~NUMBER/PATH`. The number names a *viewing*, and the playlist's relative addresses keep it. For each viewing, `gateway/src/viewings.rs` remembers the content that it first got of each file, and redirects later ranges to that hash. A request for a whole file starts over in the newest. The playlist itself is always the newest, so it can grow.

Viewings are only in memory. One that is forgotten falls under the durable record, which still gets a row for each request. So forgetting can refuse a player, but cannot join two versions.

## Options

| Option | Why not |
|---|---|
| Redirect every player before it is judged | A running player joins two versions of one reel |
| Put the version in the URL | A playlist that grows names files which that version lacks |
| A query or a cookie | Relative addresses drop a query, and not every player keeps cookies |
| Know the player by its process | Only a gateway can |

These were rejected by argument.

## What it costs

- One unit for the playlist's redirect, at a portal.
- A playlist with absolute addresses gains nothing. Nor does the idlest viewing, past 1,024 of them or [262,144 files in all](bugs/long-playlist-loses-ranges.md).
- A player that reloads a growing playlist at its first URL begins a new viewing each time.
