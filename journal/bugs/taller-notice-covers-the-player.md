# A notice that grew covered the player's controls

Area: people. State: fixed.

**Found by** a CI run on busy cores, where a test gave up waiting for the notice to clear the player.

**How it shows.** On a phone, a movie runs out while the portal takes over four seconds to answer. The page says "The connection was lost", and then "This link is used up". The second notice is a line taller, and stays over the player's controls.

**Cause.** The page scrolled the player clear only when a notice first appeared.

The first guess was a race in leaving full screen. Fifteen plays on two crowded cores, with every position logged, all ended clear. But they showed a margin of only 3 pixels, and that the shorter notice left the player 20 pixels too low for the taller one. Holding back the portal's answers then showed the failure at the first try. The CI run's own positions are not known.

Six copies of the test at once on two cores found a second fault, in the test itself. One failed with "Permissions check failed": it asked for full screen more than five seconds after its click.

**Fix.** A `ResizeObserver` uncovers the controls whenever the notice or the player changes its size. The test asks for full screen with a gesture of its own.

**Test.** `portal::notices::a_movie_that_runs_out_leaves_full_screen_and_keeps_its_controls_in_reach_on_a_phone` now also plays the late answer.
