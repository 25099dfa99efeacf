# WebDAV for rclone

## The problem

rclone's `:http:` reads a page of names, sends a HEAD for each, and drops each name whose HEAD fails. So a [count that ran out](bugs/rclone-skips-refused-files.md) or a [stopped portal](bugs/rclone-skips-files-of-a-stopped-portal.md) gave a short copy with exit 0, and `sync` deleted good files. Its mount [cut a file that had grown](bugs/rclone-mount-cuts-a-small-file.md). Three made-up answers to the HEAD had been tried, and each brought a worse bug.

## The rule

The gateway and the portal answer `PROPFIND` at depths 0 and 1, in `crates/gateway/src/webdav.rs`. A listing has the sizes, so there is no HEAD to drop. rclone is refused a folder's page.

## What the plan had wrong

These came from reading rclone's `backend/webdav` and `backend/http`, and each has a test in `tests/cli/portal/rclone.rs`.

| The plan | What is so | What was built |
|---|---|---|
| `:webdav:` replaces `:http:` | With no vendor rclone has no dates, and compares only sizes. A retake of an uncompressed frame has the same size, so `sync` would keep the old one and exit 0. `:http:` did compare dates | rclone is refused unless its request names ownCloud's properties, which it does under `--webdav-vendor owncloud`. The vendor `rclone` compares dates too, but 1.60 lacks it, and its request looks like 1.60's with no vendor |
| The refusal names `:webdav:` | `:http:` shows no body | The advice is the status line's reason |
| List a whole folder before the first byte | XML that is cut off does not parse | The portal sends a page at a time, within its bound on memory. HTTP/1.0 needs no second listing |
| Addresses are paths, as RFC 4918 asks | rclone drops in silence an entry whose path does not start with the one it asked for. Behind a proxy that changes the path, `sync` would empty its copy | Relative addresses. So there is no `OPTIONS`, which would invite clients that need the other kind |
| Nothing on symbolic links | rclone drops an entry with a bad status too. A made-up size is acted on | A link to nothing is listed as a folder. Its listing gets 409, since the mount takes 404 for an empty folder |
| Nothing on circles | rclone now enters linked folders, and would never leave `ln -s ..` | wget's [rule for routes](bugs/wget-uses-up-link-on-linked-folders.md), in one place for both tools and for [the price](bugs/passes-price-refused-routes.md) |
| Nothing on `FILE/` | A listing with only the file in it is an empty folder to rclone | 409 |

Under a capability that follows, a listing records its sizes and moves its dates on as a HEAD does. The record is spread over 256 files, so a page reads and syncs each at most once, where a HEAD did so for each name.

## A library, or not

| Option | Verdict |
|---|---|
| `dav-server` 0.12 | Not built. It is a whole server over a filesystem trait. The rows above are all about what a server says for which entry, and GET would have to go round it, for the counts and the record of parts |
| `quick-xml` to write | Nothing to escape: names are percent-encoded, and the rest is numbers and dates. It would replace one `format!` |
| A parser for the request | The reply has the same three properties whatever is asked. The only question is whether rclone's fixed body names one namespace, which a search answers, with no parser open to viewers |

Dates come from `httpdate`, which hyper already brings.

## Numbers

rclone 1.60.1 and 1.73.3 agreed in every case. These are 1.73's, at a portal on a loaded machine, with `--passes 1`. The new build was not a release build.

| Copy | `:http:` at 0.7 | `:webdav:` |
|---|---|---|
| 1,000 small files | Used up its 1,463 reads after 7.1 s, and failed | 1,012 reads, 11.1 s |
| One file of 300 MiB | 303 reads, 0.5 s | 302 reads, 0.7 s |
| 100 links to files | 604 reads, 0.3 s | 404 reads, 2.3 s |
| A listing of 30,000 files | A read for each | 6 reads, and 0.2 s of the portal's processor. 0.8 s if the link follows |

rclone's WebDAV backend pauses 10 ms after each request, which is all of those seconds. Newer releases have `--webdav-pacer-min-sleep 0`.

Behind nginx, which changed the path and spoke HTTP/1.0, both releases made a true copy and showed the advice. With or without its cache, the mount failed to read a grown file, and read it whole after its next listing.

## What is left

- rclone knows no BLAKE3 for WebDAV. `rclone check` compares only sizes, and says so, as before. `--checksum` [no longer says so](bugs/rclone-checksum-keeps-a-retake.md).
- A large file that has changed [needs one stream](bugs/rclone-cannot-split-a-changed-file.md), as before.
- rclone repeats a failed copy three times. The repeats pay for the listings again, so a share with many refused links can use up its pass after the first attempt.
- rclone doubles its own escape character `‛` in a name, under either backend.
