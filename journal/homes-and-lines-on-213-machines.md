# Homes and lines on 213 machines

## The question, written before the runs

Do three homes and checks bring `cooperative.toml` and `lost-peers.toml` within 1.2 times a plain server's waits? Do checks beat logged refills on the same machines? And how many packets does a grantor pass with 400 busy peers?

One machine of 32 cores cannot say. At a scale of 0.055, which is 60,000 reads a second, the plain server there had a p99 of 3 ms. It has no slow paths, so it has no tail to cut.
The product collapsed there, with one home or three, and with checks or without: 99% late, and refills of 4.6 s at p99. Its cores were mostly idle.
The guess is that 22 caches, filling at 30 MB/s each, shared one rate-limited disk with the grantors' logs. Only separate disks and links can show whether that is all.
[The prototypes](trials-of-homes.md) found that the tail does not show on 50 machines, so 213 is the smallest fleet that answers.
