# A quicker CI

**Problem.** CI took 35 minutes on 32 cores, so it seldom ran whole on a final commit. Steps ran in turn, and so did the 57 test programs. The target was 15 minutes, with no test dropped.

At 80544e2a, on an idle machine, `scripts/test` took 23 minutes up to the end of Python's first run, with ten cores busy on average. The build took 2.3, the command's tests 2.9, the scenarios 4.2 and Python 3.2.
Then came Python again, and up to 8 minutes of expected failures.

## The steps now

**Neither run below shows the wall time of an idle machine.** Other builds and tests kept the load between 140 and 590, and a run got about seven cores. Processor time leaves out processes that nobody waited for.

| Step | First run: seconds, and of processor time | Second run, on a clean clone |
|---|---|---|
| Formats, ruff and mypy | 2; 2 | 5; 3 |
| Build | Mostly built already | 501; 3,927 |
| Clippy and rustdoc, in turn | 521; 830 | 856; 783 |
| Rust's tests | 579; 3,163 | 824; 3,500 |
| The simulation's sweep | Stopped at 729; 3,062 | 390; 977, for 400 seeds and not 3,200 |
| Examples in docs | 16; 8 | 76; 8 |
| Python, each of two | 562; 179 | 969; 218 |
| Expected failures | 230; 242, for about 55 | 161; 161, for about 27 |
| Short fault audit, which is new | 119; 91 | Failed on a file that the product had gained |
| Planted bugs, which are new | [Stopped](planted-bugs-in-ci.md) at 8,176 of processor time | Failed to copy a cache that mypy was deleting |
| The flood, alone | Not reached | 12; 11 |
| All | Not finished | 1,505, with 13 of 2,035 Rust tests and 3 Python tests failing on work in progress or on the load |

With the whole sweep at 7,800 s and the planted bugs at about 5,000, that is about 22,000 s of processor time, or 11.5 minutes of 32 cores. The critical path is the build, then the slowest
of the steps that follow, and then the flood. From the idle figures above, that is about 7 minutes. So the cores are now the limit, and the **estimate is 12 to 14 minutes**.

## Measured on a clean clone

Other work still ran, so the load was 50 to 200 and not all of it CI's. At 95f48e5f the whole took **14 minutes 12 seconds**, and 20,800 s of processor time. Two of its 2,113 Rust tests failed.
An earlier run, at a load of about 350, took 25 minutes.

| Step | Seconds; of processor time |
|---|---|
| Build | 196; 3,803 |
| Rust's tests | 354; 3,567 |
| Python, each of two | 399; 198 |
| The simulation's 3,200 seeds | 634; 7690 |
| Planted bugs, from the start | 737; 4,789 |

The tests of thin links have since moved to [a step of their own](starved-mirror-tests.md#the-slow-laptop), at the end.
At cfb141e9, with little beside it, the whole passed on a clean clone in **10 minutes 54 seconds**.

## Each change by itself

These are sums of the figures above, and not runs with one change each.

| Change | What it saves |
|---|---|
| Python's two runs go beside Rust's | 6.4 minutes |
| The expected failures go beside the tests, with a job for each eight cores | Up to 8 minutes |
| Nextest runs all test programs at once, the longest tests first | The tests of the first run add up to 12,370 s, and took 577 s together |
| Scenarios share a lock for each four cores, not one in all | 4.2 minutes become about 1: 19 of them add up to 289 s, and the longest took 41 s |
| The sweep runs at the lowest priority beside the rest | Up to 4 minutes, as other tests mostly wait |
| Linters run from the start, in a build folder of their own | Their wall time, at the cost of running build scripts twice |

The workspace is now compiled once for all tests, checked by clippy and by rustdoc, and the simulation's crates once more with planted bugs.

## Options

| Option | Why not, or why |
|---|---|
| A runner of our own that starts the test programs together | Each takes a thread for every core, so dozens would swamp the tests that have real servers |
| Require nextest | Installing it takes minutes. Without it, `cargo test` runs the same tests one program at a time |
| Linters in the tests' build folder | Cargo locks it, so the tests would wait for clippy |
| A deadline for all expected failures, as before | On few cores it fails scripts that never ran. Each still has its 100 s |
| Split Python's suite over processes | It is off the critical path of an idle machine. On a starved one it was the last to end |

Scenarios on three hosts took their addresses from the process id, and now draw them. The load showed [a lock that was released late](bugs/moved-runtime-file-stays-locked.md), and [a mirror's fault](starved-mirror-tests.md).
`no_misbehaving_member_gets_an_honest_read_refused_or_outlasts_its_removal` failed in both runs, once with a refused read and once because 200 audits took over two minutes. Each audit went through all earlier rows of the group, and now starts at its capability's issue. The refused read was not traced.

## The quick tier

`scripts/test --quick` took 249 s of processor time, and 156 s at a load of 400. Three tests of random histories were a quarter of the tests' time, so it now leaves those out.
On idle cores it then ran 938 tests in 13 s, or 69 s with building the workspace's own crates.

## Skipped tests

Rust's runner cannot skip a test once it has begun. `#[ignore]` would hide these tests from root too, and a build script that looks for root would go stale.
So a test that lacks something fails, unless `scripts/test` has named a file in which to list it. Nextest's own count still calls it passed.

## Expected failures that depend on timing

Eighteen could never fail the run. Six went with their bugs, and one no longer needs luck. The other eleven show a wait or a race, so they may pass. They now fail the run if they break or their set-up fails.
At first running out of time failed it too, and one did so at a load of 500, so that is excused again.

## At release 0.8

At 935386d1 the whole passed in 19 minutes 9 seconds, with the dependencies already built. From nothing, 62f7646f took 21 minutes 13 seconds, so the aim of 20 is missed there. The steps take about 27,000 s of processor time, of which the sweep has 10,600 and Rust's tests 6,600. That alone is 14 minutes of 32 cores.
