# The portal's checksums and pages mishandled symbolic links

Area: people. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`?b3sums` had no line for a linked frame. For `latest -> v003`, wget saved a page as `latest.html`, and no `latest`.

## Cause

A listing does not say what a symbolic link leads to, and the portal did not ask.

## Fix

Checksums follow each link. A linked folder redirects to its URL with a slash, and its page names paths through the link unless that would loop. To resolve every link for each page would have cost a unit for each row.

## Test

`tests/cli/portal/folders.rs`, `symbolic_links_are_copied_and_summed_as_what_they_lead_to`.
