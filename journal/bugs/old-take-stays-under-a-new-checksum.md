# A player kept the old take under the new take's checksum

Area: people. State: fixed.

**Found by** an independent tester of the portal's pages, in Chromium.

**How it shows.** Under `--follow`, a picture or a short movie is open, and the owner shares or reverts to another take. The old one stays, under the new checksum and "always the newest version". A deleted file keeps its row, and plays again.

**Cause.** A new list kept the player so that it would not be interrupted, whatever had become of its file.

**Fix.** After each new list the page compares the player's hash with the file's, and closes it with a notice if they differ. That costs a unit for a symbolic link, or a file that has left the page. A long movie would have failed at its next request anyway.

**Test.** `portal::notices::a_player_closes_when_its_file_is_replaced_or_removed`.
