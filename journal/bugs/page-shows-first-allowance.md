# A link's page showed what the link had at its first visit

Area: people. State: fixed.

Fixed before any release.

## Found by

[Trying links](../trying-people.md): a link of 5 reads was used up, and topped up by 100.

## How it showed

The page still said "Up to 5.2 MB left", and marked a file of 30 MiB "More than this link has left", though it could be downloaded.

## Cause

A file is read by the last answer of the group's, however old, since a peer judges each read. The page printed that same answer. Only the script's question, while it plays or at a download, renewed it.

## Fix

A page takes an answer that is at most a second old, as that question does. So the group is still asked at most once a second for each link, and if it is silent the page waits a second and uses the old answer.
Test: `portal::a_page_says_what_its_link_has_left_now`.
