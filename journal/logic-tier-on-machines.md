# The logic tier with expensive rules on separate machines

## Question

Do six voters apply every input of 100,000 players at 10 µs among 10 million entities, and do 99% of the updates arrive within 50 ms? If not, which load holds, and which
stage limits it? Every node runs the rules, which takes 5.4 cores, so 32 cores hold neither the six voters nor their learners. The smallest set that answers it has 17 machines
of eight cores: six voters, eight learners and three hosts of synthetic edges.
