# `link --passes` gives far too many reads for folders that link to each other

Area: people. State: fixed.

## Found by

[A lead on reading](../leads-of-reading.md), where three passes gave 71,369 reads and wget used 90.

## How it showed

Nine folders each link to the other eight, from a subfolder. One pass gave 500,216 reads, and wget used 839. Whoever has the URL may spend the rest.

## Cause

The portal refuses any folder on a route, however deep below a link, that has a link back to anywhere the route has been. The price had a rule of its own, which looked only at the linked folder itself, and only at the last link. So it paid for three levels of routes that the portal refuses at the first.

## Fix

Both use `Route` in `crates/gateway/src/routes.rs`, and the price walks the routes that it allows. The portal now applies it to every page of a listing, and not only the first.

| Nine folders | wget used | One pass before | Now |
|---|---|---|---|
| Each links to all, from a subfolder | 839 | 500,216 | 1,254 |
| A ring | 614 | 1,021 | 1,007 |
| Each links to all earlier ones | 5,180 | 7,988 | 7,892 |

A plain walk would take nine million steps for 3,000 shots that link to one library with 3,000 links. A route's fate depends only on which link targets it has come out of, so routes that agree in that share one walk. Past a million steps, as for 200 folders that each link to all earlier ones, `link` asks for `--reads`.

## Test

`one_pass_is_enough_for_wget_and_not_far_more_among_folders_that_link_in_circles` in `tests/cli/portal/folders.rs`, and those in `src/commands/passes.rs`.
