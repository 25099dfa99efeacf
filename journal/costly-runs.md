# Fitting the lab for costly runs

## The problem

A run on 786 machines costs 26 core-hours a minute. The lab said nothing until it was over, so a collapse was paid for in full. When one machine
failed its set-up, the others waited ten minutes for it. And each number of machines had its own copy of the scenario.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Who hears of progress and failures | The last machine, by datagrams. It has agents, so its power is never cut | The first machine is a grantor's, which loses power in the surge. The group itself is what is missing when a grantor's set-up fails |
| When the load starts | At a fixed time, and the run is called off if a machine is not ready | As soon as all are ready. That saves the spare time, but faults from outside could no longer be scheduled |
| One scenario for each size | Numbers marked `scaled`, and one factor | Six files, which had drifted apart |
| The plain server | A process in each peer process's place, which keeps its files open | Inside the lab it shared threads with the agents and opened a file for each read. Its p99 was worse than the product's |

The plain server's readers keep to one holder of a shot, while the product's move to a mirror when a queue forms. On a busy machine that alone can
make the plain server's tail the longer one.

## Set-up

Each idle capability has a scope of its own, and so needs a command of its own. The lab had 256 of them under way for each of 180 issuers. On a busy
machine some of those 46,000 waited long enough to be refused, which failed the set-up. It now has 2,048 under way in all.

A million capabilities and 27,700 devices were then set up in 77 s and in 117 s, on 22 and 31 namespaces of one host with load averages of 70 and 115. The first
is from before that bound. In the second, the leader's consensus thread had run for 23 s and waited for a core for 61 when we looked, near the end. So the time is
the grantors', and spreading the commands over the machines would gain nothing. **It has not been timed on machines with cores to spare.**

Three other costs grew with the number of machines or capabilities, and were found by reading:

- Serving machines hashed the files only after the first machine had. They now do so at the same time.
- Every machine looked up every capability that any event revokes. Now only the machine that revokes it does.
- Each revocation indexed the whole tree again, in the first second of the load. It is indexed once, during set-up.
