# The duration of scripts/test.sh

`scripts/test.sh` took 94 minutes on 2 cores, mostly in clang-tidy, and linted everything before one filtered test. The
goal was 40 minutes on 2 cores, which is 4,800 CPU seconds, and 8 minutes on 32. All figures are CPU seconds on a
32-core machine that was busy with other work, which inflates them. No run used 2 cores.

## Lint

| clang-tidy on | `presenter.cpp` | `csv_test.cpp` | `status_json.cpp` |
| --- | --- | --- | --- |
| All checks, with the analyzer, which `.clang-tidy` enabled by lacking `-*` | 13.3 | 35.8 | 36.8 |
| Without the analyzer | 11.1 | 12.7 | 23.6 |
| Parsing only | 2.7 | 3.3 | 4.4 |

Removing the analyzer is not enough: 15 s for each of 330 sources exceeds the whole budget. The other checks each take
a few percent, since each matches every declaration of the standard library, so removing a few gains little. The
headers have to be visited fewer times: 28 sources of the client take 23 s as one unit, and one of them alone takes 11.

| Whole tree, without the analyzer | Sources | Runs | CPU seconds |
| --- | --- | --- | --- |
| Concatenate the sources that have equal flags and no common private name | 326 | 78 | 2,354 |
| Copy the configuration beside the unit, and avoid two causes of splits | 340 | 67 | 1,693 |
| Leave `performance-unnecessary-value-param` to `--analyzer` | 340 | 67 | 984 |

- Sources are concatenated, because checks such as `misc-unused-alias-decls` skip included files. Another source's use
  can still hide an unused using-declaration, so a source that seems to have one is linted alone. `tests/lint` plants
  violations in a source, a header and a test.
- `--config-file` was a mistake. It applies the naming rules to the system headers, which made
  `readability-identifier-naming` 15 to 22% of the checks' time.
- Splits came from `-Wshadow` between two sources, and from a private type with the name of a type in a header.
- `performance-unnecessary-value-param` took 54% of the checks' time in a source that includes CLI11, and grows faster
  than the unit: the command line's unit took 149 s with it and 45 s without. CI loses this one check.
- `-fdelayed-template-parsing` changed three units from 23, 26 and 35 s to 21, 21 and 39 s. Not used.

## Build and tests

The release build of 340 sources takes 1,815 s. ctest takes 222 s, without detached node processes. Nothing was changed:

| Option | Result | Why not |
| --- | --- | --- |
| `-O1 -g0`, 22 sampled sources | 3.5 s per source against 4.2; 29% less for the tests among them | About 10% of the build, and tests would run the headers' code at another level than the product |
| `-O0 -g0` | 3.5 s | No better than `-O1`; parsing alone takes 2.5 s |
| A precompiled header per target | 3 client sources: 6.8 s to 4.8, plus 4.4 for the header. 2 history tests: 27.8 to 30.1, plus 7.3 | Pays only for the largest targets, and hides missing includes |
| Unity builds | Not measured | Private names collide, and a changed overload would alter the program without an error |

The sum is about 3,000 s, or 25 minutes on 2 cores, and the longest lint unit takes 45 s. If the tree outgrows the
budget, the next steps are `-O1` for tests and precompiled headers for the largest modules.

## One filtered test

Only a built GoogleTest program knows its cases, so `scripts/list_test_targets.py` reads their names from the sources and
the script builds the matching directories. If no name matches, it builds everything. A first version built the installed
targets for every script test, which took 1,200 s for two tests that need no program.

## Wall-clock speed

The 88 selected tests of the daemons, UDP, the C API, `run` and operations pass when 8 of them at a time share one core
with 8 busy loops. They wait for outcomes, and their timeouts only end a failing test. The exception is
`a_silent_peer_times_out_during_and_after_the_handshake`, whose handshake must complete within an idle timeout of 1 s.
