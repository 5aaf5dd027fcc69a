# Pre-votes that waited for a sync deposed each winner

- **Found by** the simulator: with three of five voters at 300 to 600 ms per sync, seeds 695, 1140 and 1898 needed over 5 s for an election.
- **Cause.** A voter's reply to a pre-vote waited for the sync of its term, and left together with a vote that it granted meanwhile. One candidate then won the term just as another won the pre-vote
  for the next. Only a pre-vote that arrived after the vote was ignored.
- **Fix.** A voter answers no pre-vote while its term is not durable. The candidate repeats it.
- **Wrong guess.** We first removed the limit of 400 ms on the measured retry interval. Two of the three seeds still failed, since the disks had only just slowed down.
- **Cost.** A pre-vote that meets such a sync needs one retry.
- **Test.** `SlowMajority.keeps_the_first_leader_that_all_voters_follow`, with those seeds.
