# Links that take uploads

## The problem

A vendor with only a browser could fetch, but not hand anything back. All visitors of a link share one write capability. So the usual rule, that a writer may replace its own files, would let them replace each other's, and a refusal would tell which names are taken.

## The design

The portal gathers an upload in its home, and then calls the same `put` as a render node, with `Replace::Nothing`, into a new folder with a random name. The receiver is unchanged. The ledger gained one rule: a link may stand for a capability that creates, but not for one that overwrites. Logs of format 8 still replay with the old refusal.

Only this design was built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the bytes wait? | On the portal's disk | Passing them straight on. A receiver wants each file's hash before its first piece, so the page would need BLAKE3 in WebAssembly and would read all files twice. A delivery also lives on one connection, which a closed page would hold open |
| What is resumed? | Pieces of 1 MiB, each synced before it is marked | The file's length, as in the tus protocol. After a power cut, a length can cover bytes that never reached the disk, and nothing has a hash to catch that. 1 MiB also passes nginx's default limit, and is what a connection may hold in memory already |
| What bounds the disk? | The link's count. Uploads that nobody is sending make way, and only if the count cannot pay for all | An expiry, which is another timer and drops a paused upload that harms nobody. Refusing the new one: a visitor who gives up at 80% and starts over in another browser would be locked out |
| Who is sending? | Any open connection whose last request was of that upload. The page keeps one open [for proxies](trying-upgrades-and-uploads.md#uploads) | A request under way, which leaves gaps between pieces |
| Excluded names | The portal asks the receiver before any byte is sent, and the page asks the visitor | Finding out at the end, after 5 GB, that one `.tmp` refuses the delivery. Leaving them out in silence |
| A lost last answer | A small note of the delivery stays. Until it is written, the group tells by the delivery's name | Repeating the `put`. That would bring back a folder that the owner has already filed away |

## Measured

One run each, with headless Chromium on loopback, in a test build, on 32 cores with a load of about 125. The portal was killed halfway and started again, and every byte was compared.

| Upload | All sent | Delivered |
|---|---|---|
| 5,000 files of 100 kB | 27 s | 42 s |
| One file of 5 GB | 51 s | 62 s |

```sh
cargo test --test cli -- --ignored --nocapture five_gigabytes
```

## What it costs

- Each byte is written twice, and the visitor waits for the second time: a fifth to a third of the whole.
- Six pieces are under way at once, so a round trip of 100 ms allows about 60 MB/s, and 60 small files a second.
- Bytes that wait at the portal have spent no unit. A revocation stops them all the same, since only the receiver publishes.
- An upload that is being delivered is not counted against the room for new ones, as its units are leaving the count already. So the disk may hold up to twice the count.
