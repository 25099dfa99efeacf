# The guide's wget exited with 0 without a file, or under another spelling

Area: people. State: fixed.

**Found by** independent testers of reading, and of the clients.

**How it shows.** Three ways.

- A following link has 8,100 frames, and three files are added during the copy. Three frames that every version has are missing.
- `leader.countdown.html` is missing.
- A folder whose accent is a separate character, as from a Mac, is saved under the composed spelling.

**Cause.** Pages were addressed by row, and wget fetched them minutes apart, from different versions. wget takes the guide's `-R .countdown.html` for a suffix. A page's addresses were built from the canonical path.

**Fix.** wget gets all of a folder in one reply of bare anchors, streamed from one version as the checksums are. That also spends one listing for a folder, where each page had spent one. A name that the guide's command drops is refused, so wget names it and exits with 8. A page's addresses keep the spelling by which it was reached.

Rejected on paper: a version in each page's address, which would fail every copy during which anything is shared. Addressing pages by name needs two cursors, for folders and for files.

**Test.** In `portal::folders`: `wget_gets_all_names_of_a_large_folder_in_one_reply` and `the_guides_wget_saves_each_name_as_it_is_or_fails`.
