# The full size, on 844 machines

## The question, written before the runs

Does one group of three grantors carry 30,000 devices, a million capabilities and 1.1 to 1.6 M typical reads a second, with waits near a plain server's, and through the three failures?

[A quarter does](failures-on-214-machines.md). `small-reads.toml` puts the whole rate on a quarter of the machines, but fills its servers' processors and the grantors' network at once, so it cannot tell which makes its reads late. Only 400 servers of their own can.
