# The freeze with every frame remote

## Questions that need several machines

One machine has no network between its hosts, and its processes do not lose CPU time independently.

1. Do the scripts work? Four small machines answer that.
2. With 10,000 players on 63 machines of six cores, which handovers freeze, and how does that compare with a trivial service on the same hosts? The builds alternate with release 0.6.0, before, during and after the changes.
3. What are the freeze and the time budget of the city of 40,000, in a rush hour and with the event and faults? At the same density, that takes about 250 machines.
