# Datagram encryption

## Problem

A frame takes about four downlink datagrams of 1,100 bytes and one uplink datagram of 100 bytes, so each end runs
AES-GCM five times per frame. The edge's budget is about 16 µs per frame. The design study measured OpenSSL's
AES-256-GCM at 390 to 460 ns for 64 bytes and 510 to 1,100 ns for 1,200 bytes, and libsodium at 230 to 240 ns and 1,360
to 1,730 ns. We repeated the OpenSSL figures with AES-128, and not those of libsodium.

## Options

Time to seal one datagram with 22 bytes of associated data: the best of five runs on one core of a shared AMD EPYC
virtual machine, with warm caches.

| Implementation | 100 bytes | 1,100 bytes | Per frame |
| --- | --- | --- | --- |
| OpenSSL 3.0 EVP, one keyed context per key | 394 ns | 744 ns | 3.4 µs |
| OpenSSL's provider functions, called without EVP | 266 ns | 742 ns | 3.2 µs |
| OpenSSL's `CRYPTO_gcm128_*` over an ECB context | 209 ns | 690 ns | 3.0 µs |
| Intel IPsec Multi-Buffer 1.3 | 64 ns | 149 ns | 0.7 µs |

The first guess was that EVP's parameter lookups were the cost: `strcmp`, `OSSL_PARAM_locate` and
`EVP_CIPHER_CTX_get_iv_length` take 28% of a 100-byte seal. The two ways around EVP gain only 0.2 to 0.4 µs per frame,
so neither was kept. The large datagrams dominate, and OpenSSL 3.0 does not use the 512-bit AES instructions that
Intel's library does.

Through `StreamCipher`, `transport_benchmark` measured 574 to 806 ns with OpenSSL and 125 ns with Intel's library to
seal 1,100 bytes. Four threads that share the library's manager took 62 to 88 ns for 100 bytes.

## Decision

Both implement `AesGcm` and pass the same byte-level vectors. `TWINRENDER_USE_IPSEC_MB` selects Intel's library. It
exists only for x86-64 and adds 16 MB to a program, while a client must also build for phones, so OpenSSL stays for
other processors. On x86-64 Intel's library is the default, since it is the faster one wherever it exists.

The key changes every 2^23 datagrams, derived from the packet number. That needs no message, and lets a stream start
at any packet number. A forged packet number costs the receiver one key derivation and changes no state.

## Erasure code

Two parity shards over two data shards of 1,100 bytes take 128 ns with ISA-L, and over ten 467 ns; the design study had
0.3 to 0.6 µs for ten. Assembling a two-shard frame takes 85, 237 or 372 ns when parity replaces none, one or both of
its shards. Each thread caches the tables of its last matrix. Nothing more was tried, since encoding takes under 1% of
the edge's budget.
