# Handovers stopped if every majority needed a distant voter

**Found by** an independent tester (a model), as a regression of [feed confirmation](../../feed-confirmation.md).

**Symptom.** With one voter at a round trip of 60 ms and a nearby one dead, no handover completed, and the median acknowledgement took 199 ms
instead of 83.

**Cause.** A follower computed a tick's hash only after the commit notice. The leader's feed so took two round trips, which reached the 120 ms
above which an edge accepts no twin.

**Options.**

- A higher or relative limit of the feed delay keeps the slow taps, and weakens the detection of a lagging source.
- Applying uncommitted entries needs a second replica or a rollback.
- Releasing a tick after a timeout shows diverged state.
- Followers can count acknowledgements themselves, as Paxos learners do. This was chosen.

**Fix.** `AcknowledgementExchange`. While a voter's typical reply takes over a tick and several entries are uncommitted, the leader sends the
other voters an `AppendReply` with its own durable index. Followers of four or more voters then do so too. A follower commits an entry of
the current term that it, the leader and a majority have stored. No layout changes, and earlier releases ignore these messages. Three conditions
keep what the leader's count had guaranteed:

- The leader acknowledges no entry that it appended after the last voter's message, since it discards those after a return to a memory snapshot.
- It acknowledges only to a voter that knows all generations that it knows, so that no replaced process counts.
- Nothing counts during a membership change, when the feed takes two round trips again.

A first version was also active during every short stall of nearby voters, where it gains nothing.

**Tests.** `logic.*DistantVoterTest`, `consensus.*DistantVoters`, and `RandomFaults.*_with_distant_voters`. On real processes, the tester's case
has 10 handovers and a median of 83 ms (0.8% stolen CPU time). Of 4,000 seeds each of the first version, none failed with five voters and two with three. In
both, the rejoin gate missed a return to a memory snapshot younger than 0.5 s.

**Cost.** Up to one more message per tick between each pair of voters. Five voters that are all 80 ms apart still reach 120 ms.
