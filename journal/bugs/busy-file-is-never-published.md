# A file that was saved every 10 s was never published

Area: watching. State: fixed.

The manual stated it as a limit, and a tester of the known bugs gave it a script. With no lease, each save started the rest anew. Release 0.5 published such a file.

Now a file that has waited for the whole rest is taken after its next save. See [the rule](../evidence-of-a-writer.md).

Test: `an_unclosed_write_outlasts_the_rest_but_saves_and_new_dates_do_not`.
