# An upload is refused after it is sent

Area: people. State: open.

**Found by** independent testers of editing, and of the manual.

**How it shows.** The link's folder does not exist yet, and the count is short by just that folder. The portal takes every byte, and then refuses. A top-up and "Try again" deliver it.

**Cause.** `Plan::price` assumes that the link's folder exists.

**Fix.** None yet. Always counting that folder would refuse an exact count that works today. The portal cannot see whether it exists, and asking the receiver needs a new message.

**Test.** `scripts/known-bugs/writes/upload-is-refused-after-it-is-sent.py`, which is expected to fail.
