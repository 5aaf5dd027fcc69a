# Baseline

Commit `15c789b478bf603eedd226256d5b0ba3e63f98d2` is the first that handed sessions over from start to finish on real
processes. Speed figures are measured against it.

It uses LZ4, OpenSSL's AES-GCM and one system call message per datagram. Its renderer is already vectorized
([renderer speed](renderer-speed.md) has that step's own gain), so the ratio to the baseline understates the gain over
plain code.

The first runs, on 12 cores of a machine that compilers kept at a load of 60:

| Players | Result |
| --- | --- |
| 600 on 5 sites | Every guard passed. p99.9 freeze 0, 206 sessions per edge core, 81 µs per frame at the edge and 54 µs in the load generator. |
| 2,000 on 15 sites | Collapsed: 97% of refreshes missed. It needed about 16 cores. |
