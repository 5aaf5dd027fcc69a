# The tests under sanitizers

## Problem

The parallel apply and feed, the renderer pool, engine processes, asynchronous decoders, the gateway, the backend's API and the
load generator had never run under a sanitizer. Most of them run in child processes, whose output the tests discard.

## Design

`scripts/sanitize.sh` gives every process a `log_path`, and fails on any report. The exit statuses are not enough: with a race planted
in the nodes and an engine, three tests passed, and five processes wrote a report. A planted use after free and a planted signed overflow
each gave five reports too. The `asan` preset also defines `_GLIBCXX_ASSERTIONS`, which sees an index between a vector's size and its capacity.

## Findings

| Found by | Finding | Fix |
| --- | --- | --- |
| TSan | [A key reload used a destroyed member](bugs/operations/reload-during-exit.md) | The reloads end first |
| A test, with TSan's timing | [`recover` lost a survivor's last reply](bugs/operations/last-reply-of-a-survivor.md) | A stopping server writes what does not block. A reader that is never slower than the sender can now finish its download. |
| A test, with TSan's timing | [An expired certificate was loaded](bugs/security/certificate-changed-during-a-reload.md) | The compared context is the installed one |
| A test, with ASan's timing | The example exited on a tap's error before it had read the event of the expiry | It reads the event |
| Reading | [A late `drain --cancel` failed the edge](bugs/operations/late-drain-cancellation.md) | The refusal is a return value |
| Reading | A thread reused its picture after a relaxed `use_count()`, although the load generator moves clients between threads | An acquire fence. TSan never reported it, since libstdc++'s next increment acquires. The standard does not promise that. |
| TSan, falsely | `StatusPoller` shared an exception, whose reference count is inside libstdc++ | The error is passed as text |
| TSan, falsely | `memcmp` inside cpp-httplib, by its addresses on the static set of request methods | The only suppression, for that library's own calls |
| UBSan, falsely | A gateway test left no descriptor for the pipe with which UBSan probes a vtable | The test uses the types once before. The gateway alone was not enough: the error category is polymorphic too. |
| The `storage` fuzz target | The target did not expect the refusal of another node's directory | It accepts that error |

## Runs

The machine had 3 to 10 runnable threads per core, so tests on real processes ran on eight reserved cores. Without them, six failed under TSan on
timeouts, with repeated elections or TLS handshakes that never ended, and with no report. To save build time, the sources were concatenated into
units of up to 14: the TSan program and its threaded tests then had 187 build steps instead of 678. That build is not in the repository.

The figures are each test's last result, on e6bce1f or on 09c43c4 with the fixes above. Later commits had only the run at the end.

| Build | Passed | Failed | Stopped by a timeout, with no report | Not run |
| --- | --- | --- | --- | --- |
| ASan and UBSan | 2,489 | 0 | 330 simulations, after 15 to 40 s | 293, and 18 disabled |
| TSan | 864 | 0 | 1 simulation, after 200 s | The rest |

- Both builds passed `operations`, `backend`, `daemon`, `sdk`, `engine`, `gateway`, `loadgen`, `runner`, `dashboard`, `timeline` and `udp`.
  Under TSan, most of those ran only on e6bce1f, and the tests of the parallel apply and the concurrent feed on 09c43c4.
- Neither ran the five tests of `upgrade`. ASan's other omissions are simulations, model searches and tests of scripts. TSan omitted most simulations, which have one thread.
- TSan reported nothing on real processes at 09c43c4: the `faults` preset with 20 players, three voters and three load generator threads, and three runs of
  `benchmark logic` with 1,200 to 4,000 players and three apply threads, which repeated inputs and built the feed concurrently. The relay between hosts had only its unit tests.
- All 28 fuzz targets ran for 60 s at 09c43c4, with no finding but the one above. That is little for the slow ones:

| Target | Executions |
| --- | --- |
| `connection`, `peer` | 164, 358 |
| `uplink`, `downlink`, `feed_request`, `feed_response` | 965 to 1,203 |
| `gateway`, `sctp` | 6,228, 165,916 |
| `storage`, after its fix | 60,064 |
| The other 19 | 3,455 to 251,235 |

At 35a908a9, the 524 tests with threads or processes passed under ASan and UBSan. Under TSan, 520 passed, and four upgrade tests timed out after 150 s on eight overloaded cores; they then
passed in 11 to 21 s. No process wrote a report, also in three runs of `benchmark logic` and one of `faults`, which broke its promises on those cores. The simulations did not run again.
