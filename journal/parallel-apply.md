# Parallel apply with the serial result

## Problem

Every logic node applies every input on one thread. With rules of 10 µs, 40,000 players need 25 ms per tick of 16.7, and the target of 250,000 needs 154 ms.

An earlier study prototyped speculation on five cores of a 2.1 GHz Xeon. Its figures for 250,000 players, in ms per tick, were not repeated on that processor:

| Rules | Serial | Five threads | Inputs run again |
| --- | --- | --- | --- |
| Stand-in | 9.1 | 10.6 | 0.13% |
| 10 µs, partitioned by area | 165 | 42 | 0.13% |
| 10 µs, partitioned by session | 165 | 43 | 0.56% |
| 10 µs, every tenth input updates one counter | | 61 | 10% |
| 10 µs and `find_nearest` | 202 | 168 | 27% |
| The same, with queries of the earlier state | | 63 | 0.13% |

It rejected several logs, since the event's 27% of the inputs stay in one, and regional rules on learners, which do not relieve the voters.

## Roofline

A tick of the target has 15,400 inputs. Rules of 10 µs and a query of 2.5 µs take 193 ms of CPU time, which is 6.2 ms on 31 threads and needs at least 12 cores. That leaves
10.5 ms, or 680 ns per input, for everything serial on the leader. A session, an avatar, their index slots and the logs that pass between cores are about 10 cache lines per
input. With ten misses of 100 ns in flight, the serial floor is about 100 ns for memory and 150 ns for decoding, the digest and encoding: 4 ms per tick.

## Design

- **A transaction is one session's consecutive inputs**, and sees only the stores and its own writes. That is a state of some serial order, so the rules need not survive inconsistent
  reads. The prototype's partitions saw the writes of other sessions. About 0.9% of the stand-in's inputs run again.
- **Validation** tests each read id against the set of ids written so far, and repeats each `find_nearest` on the live index. Records and events are validated by version and by the outbox's room.
- **Writes commit in log order through the store's own functions**, so the order of records, the snapshot's bytes and the feed's changes equal the serial ones.
- **A call that throws always runs again**, because a rollback reorders records.
- **A transaction reads copies of entities.** A pointer then shows a later `put_entity`, as in the store. Rules that rely on that break their contract, but would otherwise diverge only on nodes that choose threads.
- **The pool is Asio's**, with a loop of 20 lines in which threads wake each other as a tree. Asio is already a dependency and is compiled with the program, so ThreadSanitizer sees its synchronization. Debian's builds of oneTBB and OpenMP
  are not instrumented, and were not measured.
- **Threads are chosen by measured cost.** Below 1.5 µs per input, the commit costs as much as the rules.

Multi-version stores, as in Block-STM, would also run the repeats in parallel. They were not tried, since a call could then see inconsistent state and the repeats are few.

## Each change

`feed_benchmark --benchmark_filter=leader_tick`, with 100,000 players, rules of 2 µs, a query of the tick's start and four threads. Medians in ms, on an AMD EPYC virtual machine with a load average of 60 to 80,
where identical runs differ by 20%. The two figures of the last two rows ran at the same time.

| Change | Stage | Without | With |
| --- | --- | --- | --- |
| The [queries' index](nearest-index.md) is updated by the pool, with an interpolated search | Apply outside speculation | 9.1 | 6.7 |
| Threads compute each update's hashes, cell keys and record index | The same | 8.2 | 6.1 |
| The sequencer keeps each input's session index, and sorts with vectors | Sequence | 3.9 | 3.3 |

The second row starts higher than the first ends, because chunked tables came in between. The profile is now flat: validation and commit take about 30% of the serial apply, the index 25%, the sessions' digests 15%, and cells and timers 15%.

## Tests

`ParallelApply.equals_serial_apply_on_seeded_conflicting_workloads` runs random programs that use every function of `World`, allocate ids from one counter and throw. After each entry it compares the hash, the snapshot's bytes and the list of changes.

## Runs

`benchmarks/logic_scale.sh`, at 895e4b9 on 32 cores without stolen CPU time. Each row is one run with 40,000 players and three voters.

| Case | Inputs applied per second | Ticks per second | Update p50 / p99 | Result |
| --- | --- | --- | --- | --- |
| `rules`, 20 s | All 154,500 | 59.9 | 14.3 / **26.6 ms** | Misses 25 ms. Inputs took 6.8 ms per tick, and a node used 2.0 to 2.4 cores. |
| `overload`, 12 s | 28,800 of 154,100 | 59.8 | 17.8 / 25.6 ms | No election |

Without added cost, f724cab had a p99 of 12.6 to 13.7 ms in three runs of 5 s. The cases `city` and `festival` have not run on a quiet machine.
