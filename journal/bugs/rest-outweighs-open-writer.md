# A file that was still open was published after a minute

Area: watching. State: fixed.

A tester of the known bugs gave it two scripts. With no lease, a watch saw half of a frame written and never closed, and published it after 60 s. A plain `share` did the same. Release 0.5 did neither.

Only time decided. Now a write with no close holds the file back, and so does a writer that `/proc` shows. See [the rule](../evidence-of-a-writer.md). A plain `share` still cannot see another user's paused writer.

Tests: `an_unclosed_write_outlasts_the_rest_but_saves_and_new_dates_do_not`, and `a_writer_that_can_be_seen_holds_its_file_back_whatever_time_is_stated`.
