# An upload joined two files with the same name, size and time

Area: people. State: fixed.

**Found by** an independent tester of the portal's pages, in Chromium, and by a reader of the code.

**How it shows.** A visitor begins to upload `left/render`, and then chooses `right/render` in a second tab or after a reload. Both came from one archive, with the same names, sizes and times. The page says "Delivered" for one folder that mixes both, also within single frames. A movie that was mended with its time kept did the same.

**Cause.** The key for resuming was a hash of paths, sizes and times. All tabs share it, and no piece was ever compared.

**Fix.** [The key is a hash of all bytes](../what-an-upload-proves.md), and a piece with other bytes is not sent.

**Test.** `portal::chosen_bytes::files_with_the_same_names_sizes_and_times_are_never_joined`, and `a_piece_that_has_changed_never_joins_the_upload_of_the_earlier_bytes`.
