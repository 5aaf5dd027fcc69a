# Running on real hosts

Loopback on one development machine hid these faults.

## Stalled HTTP clients

cpp-httplib gives each connection a thread before it has read a byte, and reads headers of any size. With two threads,
two silent connections delayed `/healthz` by 2 s. Four threads only raised the number to four.

| Option | Result |
| --- | --- |
| A thread per connection | Not built. It needs a cap, which as many slow clients reach, and headers stay unbounded |
| Another HTTP library | Not built. It would replace the server, the client and the dashboard's routes |
| Read headers on an Asio loop, and pass complete ones to the library's `process_request()` | Chosen. 256 stalled connections occupy no thread; the oldest beyond 128 are closed |

A client that has the secret can still hold a thread by sending its body slowly.

## Names

Asio resolves all names, numeric ones too, on one thread, so one slow name delayed every reconnect by 8.7 s. A resolver
per dialer would not help, since they share that thread. Now a numeric address needs no lookup, each lookup has a
detached thread, and an attempt uses the previous result. A node whose address changes therefore costs one more attempt,
of at most 400 ms. The dialer polls a future, because a thread that posted its result could outlive the event loop.

## The source address of replies

Sending from the advertised `address` fails behind NAT, where it is not local. Carrying the local address through the
edge's protocol code would touch every sender. The socket therefore remembers it per peer, in two generations of 32,768,
and only on a wildcard address. Its cost, one hash-table operation per message, was not measured.

## Certificates

Renewal signs the same public keys under the same names. Old and new certificates then verify against each other, each
file can be replaced alone, and only public files travel. New private keys would need two files replaced at once, and a
new authority would need a period in which nodes trust both.

"EVP lib" was the first entry of OpenSSL's error queue for a certificate of another authority with the same name. The
message now comes from the verification result, and a node checks its own chain when it loads it.

## Resource warnings

A condition would repeat for each of 300 edges on the dashboard, for a state that only a restart changes, so they are
log events. The buffer figure comes from one measurement: 212,992 bytes held 15 ms of a busy worker's datagrams.

## Input files

`scenario generate` scanned all sites for each player, and projected each site anew: `remainder()` took 56% of the time.
With an index sorted by east coordinate, 400,000 players take 7.0 s instead of 59 s, and 40,000 take 0.7 s instead of
1.4 s, with identical files.

Of 336 variants of six tables, as spreadsheets and people write them, none crashed. Trimming identifiers was rejected,
since they are arbitrary strings and a history's other readers compare them exactly; two that differ only in surrounding
spaces are an error instead. Any other typing error in one row's `player_id` still makes a second player. Title rows,
units in cells and `sep=` lines are refused with the line and the value.

toml++ limits nested values but not the parts of a dotted key. A limit on dots per line would refuse long arrays, so a
scan skips strings and comments and counts the dots of each key.

## Rush hour with 15% of the CPU time stolen

Two of [twelve runs](../docs/benchmarks.md#rush-hour-on-one-machine) failed, and their lists of violations were not kept. Seed 1 later
froze none of 1,730 handovers on seven idle cores. On four cores, too few for it, the load generator suspended players, which broke
`history`, `inputs`, `recovery` and `freeze`. All 4.3 million displayed frames still equalled the rendered ones.
