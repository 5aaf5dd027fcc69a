# A client without threads and sockets

## Problem

The C API always started two threads and opened a Linux socket. A browser has neither, and a prototype in WebAssembly therefore called
the C++ class `Client` directly, and repeated the API's validation, event conversion and timing of the video work. The library also
needed OpenSSL and OpenH264, and eleven lines assumed a 64-bit `size_t` or that iterators are pointers.

## Options

| Option | Result |
| --- | --- |
| A port replaces the socket class, as before | Rejected. It still needs threads and a blocking wait. |
| A second C API for hosts | Not built. Each setter and event would exist twice. |
| **One handle type with two hosts** | Chosen. `ClientCore` has the clock, the failure latch and the video work's timing. The threaded host adds a lock and a socket, and the application's host a guard against reentry. The other C functions do not know their host. |
| The host polls for outgoing datagrams | Not built. It needs a queue with a bound, and the last datagrams of `destroy` would have no reader. |
| `process` does all pending video work | Not built. A twin's backlog would delay the host's refresh, so it does one step and returns a deadline of now. |
| Cryptography through the host's callbacks | Not built. WebCrypto is asynchronous, and each datagram needs several calls. |
| **Cryptography as a choice at build time** | Chosen: `aes_gcm.h` and `sha256.h` each have a file per library. |
| Interfaces for the erasure code and the checksum | Not needed. ISA-L's `*_base.c` files are portable C behind the same functions, so the seam is the CMake target. |

New functions are in new headers, and no released struct or function changed.

## Figures

The prototype measured BearSSL's AES-GCM at 19 to 30 µs per 1,200 bytes in Chromium, and 0.6 ms per frame of 640x360 px for all datagrams
and timers. Those were not repeated. The same dependencies now build from Debian's sources through the project's own CMake files.

## What failed

- Debian's CMake files for Abseil add `-latomic` with linker options that `wasm-ld` lacks, so the six source files are listed instead.
- Emscripten rejects `-fno-semantic-interposition`.
- ISA-L 2.30 calls `adler32_base` with a wider argument than it defines. The link succeeds, and the module fails to load.
