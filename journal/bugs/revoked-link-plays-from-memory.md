# A revoked link played a movie from the browser's memory

Area: people. State: fixed.

**Found by** an independent tester of the portal's pages, in Chromium.

**How it shows.** After `revoke --wait` the page closes its player. A click on the same row plays a short movie to its end, under "This link was revoked".

**Cause.** The browser keeps what a player has fetched, and asks nobody for it. The click handler ignored the revocation. A question that the portal did not answer also made the page forget it.

**Fix.** A revocation is final for the page: no later answer or silence undoes it, and no click plays or downloads.

**Test.** `portal::page_state::a_revoked_link_plays_nothing_from_the_browsers_memory`.
