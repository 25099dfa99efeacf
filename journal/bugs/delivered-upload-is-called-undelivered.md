# A delivered upload was called undelivered

Area: people. State: fixed.

**Found by** a reader of the code, who then showed it with a script.

**How it shows.** A portal is killed during a hand-over that is published all the same. After 64 other uploads the visitor's page asks again, and is told "The files were not delivered".

**Cause.** The group remembers a device's latest 64 deliveries. The portal asked only when the visitor did, and took "forgotten" for "no".

**Fix.** Before any upload begins, the portal asks about each delivery that was cut short, and notes the answer, a failure too. If the group has forgotten even so, the portal sends nothing again, and the page says that the files may have been delivered, and in which folder.

**Test.** `portal::uploads::an_upload_that_was_published_unnoted_is_never_called_undelivered_after_many_others`.
