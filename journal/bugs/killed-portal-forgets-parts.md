# A download that is cut off and resumed is not recorded

Area: people. State: fixed.

Mended before its release. The viewer got the right bytes, but the audit lacked a delivery that took place.

## Found by

Designing [the record of deliveries](../links-for-a-browser.md#what-counts-as-delivered) showed the first cause. Working out the fix showed the second.

## Causes

1. The portal summed the parts of each download in memory, and saved the sums only at a clean stop. After a kill, the rest of the file made no whole.
2. **It needed no kill.** A reply that was cut off did not count its last chunk of 256 KiB, which the server might still hold. But the viewer has some or all of that chunk, and resumes after it, so the sum kept a gap.
   A link that was used up, topped up and resumed got no row. The old test resumed only after a reply that had ended by itself.

## The rule now

Each chunk is appended to a log, and counts, **before** it leaves. So a viewer never has a byte that the sums lack. Only the file's last byte waits until its reply has been flushed, so a cut-off download alone is never a delivery.
The sums are a pure function of the log. A start ends the replies that were open, and repeats the post of the last event, whose id the group knows if it has had it.
A second portal on one device would replace the first one's log, so it is refused.

| Option | Verdict |
|---|---|
| Save when a reply ends | Misses the reply that the kill cuts |
| Log each chunk after its flush | A kill between the two leaves the gap of cause 2 |
| Log only a reply's start, and believe a resume's offset | No write for each chunk, but a player's seek looks like a resume, so a movie that was skipped through would count |
| A file for each reply and each sum | Moving parts from one to the other is not atomic, so a kill could count them twice |
| Sync the log | A sync for each chunk would set the portal's rate. Not built |

## What is left

- A power cut loses what the kernel had not written, by default the last 30 s.
- A kill between the last flush and the next append loses that row. Recording before the flush would claim files that never left.
- Up to 256 KiB of a cut-off reply count though they may not have left. That matters only if another reply starts just after them.

## Tests

`a_download_that_is_resumed_after_a_kill_of_the_portal_is_recorded` and `a_download_that_is_cut_off_in_mid_reply_and_resumed_is_recorded_once`, in `tests/cli/portal/mod.rs`. Both failed before.
