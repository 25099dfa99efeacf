# The page shows the present state

## The problem

The page wrote a notice when something failed, and asked for the link's status only while a visible player ran. A tester found eleven ways in which it was silent, stale or wrong. Their files are those of `bugs/` that name `page_state.rs`.

## The rule

The page keeps two facts: the link's refusal, and the latest failure of one file. The notice is drawn from those alone. The link's status is asked for every 2 s while the page is visible, plays or downloads. A failure that may pass is tried again with a request for one byte, which is free while it is refused.

A browser tells a page nothing of a download. So the page puts a random number in the URL, and the portal remembers how the reply with that number ended. The status also names the portal's run, so a restart shows.

## Options

| Option | Why not |
|---|---|
| Download with `fetch` | The whole file would be in the browser's memory |
| Ask for one byte before each download | It costs a unit, and misses a failure in the middle |
| Fetch a following page again at each version | An idle tab would use up the link of a share that changes often |
| A modal player | The list could not be used while a file plays |

These were rejected by argument.

## What it costs

A visible page keeps one connection, and its link is looked up at the grantors while it is open. A recovery costs one unit.

## Firefox

The tests use Chromium. The same steps were played once in Firefox ESR 153, through Marionette, except the empty checksums and a restart of the portal. All gave the right notice or playback. Firefox did not keep the page in its back/forward cache, and asked the portal again. The machine has no sound device, so the hidden tab played a movie.
