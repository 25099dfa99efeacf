# The three failures and the crowds, on 214 machines

## The questions, written before the runs

1. Do the promises hold through `failures.toml` on separate machines, and which of its faults make reads late? It has run only on one machine, at a fiftieth of its size or less.
2. What do `premiere.toml` and `crowded-group.toml` show with homes and checks?
3. Which thread is full when `small-reads.toml` collapses from a cold start? [The last fleet](homes-and-lines-on-213-machines.md) recorded only whole machines, and its grantors were 43% busy.

One machine cannot say. It carries 60,000 of these reads a second, and its round trips are a hundredth of the fleet's. The tail does not show on 50 machines.

A second fleet then asks: do the fixes for what the first showed, each made on a model, hold on real machines? That decides whether the full size is worth a try.
