# `--exclude /latest/bids` left nothing out, as `latest` was a link

Area: publishing. State: fixed.

A watch now [withholds such a path](../withheld-paths.md), and adds no exclude. Its tests were replaced with that.

## Found by

An independent tester of the clients.

## How it showed

`share` exited 0 with no note, and a holder read `latest/bids/rates`.

## Cause

The scan follows no link, so it met those files only as `v003/bids`. A holder does follow it.

## Fix

`--exclude` refuses a pattern whose plain first parts lead through a link to somewhere in the folder, and names the pattern that works.

That left the lines of `.countdownignore`, wildcards, and links that are made later. So each finished version is now searched for what any pattern in force names through a link.
The search enters only folders that the start of a pattern names. It follows the version's links, and those in the folder unless they lie under `**`.
`share` refuses such a version. A watch adds an `--exclude` for each such path and makes the version again, so the path stays out when the link moves on, for every owner.

The cost: patterns with an inner slash are compiled a second time, and one such as `**/latest/bids` has each version's folders read. A wildcard can name a linked file that its writer never meant, which is then withheld until it has an exception.
In one run each, in the test profile on a busy machine, sharing 20,000 unchanged files again took 0.59 s, not 0.50, with `**/cache/x`. With 999,000 lines like `d000123/f` it took 8.8 s, not 3.9.
A file that was published before the link led to it is in the earlier versions. Nothing can know that in time.

## What a tester of that fix found

| Find | Now |
|---|---|
| Any exception that matched the real path, such as `!*/`, made the line void | Only a later one counts |
| `share --path v4` missed a link that had moved to `v4` on disk | Every link on disk counts, not only absolute ones |
| `private/` left nothing out if `private` was a link | The link is left out and named, as with no slash. Its target is not, since `cache/` would then take whatever any such link leads to |
| A stray link `sh1/tmp` beside the line `**/tmp/*` made a watch exclude published plates for good. That was new with the fix | A watch takes out published work only under a new pattern. Otherwise it waits |
| An exception did not end the refusal, as the earlier text stays in force | The refusal names `--allow-exposure` |

Each has its case in `tests/cli/excludes.rs`.

## Tried and dropped

These were not built. To withhold the target only while the link leads there publishes `v003/bids` on the day that `latest` moves. To leave out the link hides nothing.
To refuse under a watch keeps a file in the newest version after its line was added, and holds up every other new line too.

A first test demanded that `/sh1/**/*.tmp` never reach behind a link. It does if another pattern leads through that link, and the file is then withheld, as it is in doubt.

## Test

`excludes::a_pattern_that_leads_through_a_link_is_refused_with_the_one_that_works` in `tests/cli`.
Also `no_version_holds_what_a_line_names_through_a_link`, `a_watch_leaves_out_for_good_what_a_link_has_led_a_line_to` and `links_beside_ordinary_patterns_hold_nothing_up`.
