# Where the time goes, at full size

## The questions, written before the runs

1. Which size of machine carries most for each core? No more than 500 machines could be had before, and the target takes 843 of 2 cores. It would take 423 of 4, or 213 of 8, if a larger machine's tunnel carries as much more. Two fleets at 8% of the target answer that, side by side.
2. At the whole target, where does a read's time go, and how far is it from what these machines allow? One machine cannot say: it has no network, and 2% of the cores. The answer decides what is made quicker next.
