# One 429 from a proxy ended an upload

Area: people. State: fixed.

**Found by** an independent tester, with a proxy before the portal.

**How it shows.** The page says "Tell the link's sender", and has no button to go on.

**Cause.** It took every status under 500 as final.

**Fix.** It repeats a request after 408 and 429. Any other refusal of a proxy's has "Try again".

**Test.** `portal::uploads::a_page_outlasts_a_proxys_limits_and_says_when_it_must_start_over`.
