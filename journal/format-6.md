# Format 6

Several fixes change what the ledger answers, and the rules that replay a log are part of its format. So the format was opened before any of them, with one owner.

- Release 0.4 (3954324) first wrote what must go on opening: a stopped home of each role, three grantors that were killed with credit out, and 245 histories.
  `write.rs` gained the commands that format 5 had added, so excludes, consent, an on-demand mirror, a watch's trouble and limits are in them.
- The histories are the ledger's own tests at that commit, with a recorder patched into their world: one for each test, and ten from each property test. Each has up to four snapshots, one
  of them amid a sweep where there was one. Those over 30 KB of steps are cut there, so the floods and the limits are not in them.
- The layout is that of format 5 followed by one more struct, and a new kind of epoch entry puts it in force. The entry of format 5 keeps its number, and now puts only format 5 in force.

The histories compare ledgers after the switch, which drops the remembered results. So a changed answer to an old command shows only if it also changes the state.
