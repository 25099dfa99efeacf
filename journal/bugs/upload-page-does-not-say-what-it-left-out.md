# The upload page did not say what it had left out, renamed or lost

Area: people. State: fixed.

**Found by** an independent tester of the portal's pages, in Chromium.

**How it shows.** Of 30 excluded names it listed ten, and the result named none. A file that was dropped during an upload was ignored. `back\slash.txt` in a chosen folder arrived as `back/slash.txt`. After "What was sent is kept", an upload that had made way for another started from 0.

**Cause.** The page kept no list of what it had not taken. Chromium changes backslashes in `webkitRelativePath`, though not in `name`. The refusal promised what the portal does not.

**Fix.** All such names stay beside the result. A file's own name ends its path. The promise is gone, and the page says when it must send anew.

Two changes stay [hidden from the page](browser-hides-part-of-a-folder.md): a backslash in the name of a chosen folder, and `x (1).txt` for the second of two dropped files of one name. `getAsFile`, the entry and its file all give that new name.

**Test.** `portal::uploads::the_result_names_all_that_was_left_out_and_a_backslash_stays_in_its_name`, and `a_page_outlasts_a_proxys_limits_and_says_when_it_must_start_over`.
