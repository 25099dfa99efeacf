# An upload delivered a file that had changed since it was read

Area: people. State: fixed.

**Found by** an independent tester of the portal's pages, in Chromium.

**How it shows.** A renderer fills its empty placeholder while the page sends other files, or a movie grows after its last piece was read. The page says "Delivered", and the owner has 0 bytes, or the short movie.

**Cause.** An empty file was never read, and no file was looked at again before the hand-over.

**Fix.** The page [reads every file again](../what-an-upload-proves.md) before the hand-over, and names one that differs. Reading slices would not do: they end at the old size, and an empty one never fails.

**Test.** `portal::chosen_bytes::a_file_that_changes_while_the_others_are_sent_stops_the_upload`, for four changes, with and without a new time, chosen and dropped.
