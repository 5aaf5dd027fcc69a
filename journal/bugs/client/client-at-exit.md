# The client library crashed at the application's exit

**Found by** independent model testers of the client library and of the platform.

**Symptom.** `send_input` in an exit handler corrupted the heap for 4 of 12 payload sizes. A handle in a global object crashed 58
of 60 exits in `RAND_bytes`.

**Cause.** `exit()` destroys the main thread's `thread_local` objects before it runs exit handlers, and `Stream::send_message` had
two such buffers. OpenSSL registers its cleanup at its first use, so that ran before the destructors of earlier globals, beside
the running network thread.

**Fix.** The buffers are members of `Stream`. The library's constructor initializes OpenSSL with `OPENSSL_INIT_NO_ATEXIT`.

The library's disassembly has no static destructor, and four other functions with `thread_local` objects. An application's thread
reaches only `expand_key`, if its input is the first of a stream's 2^23 datagrams under one key. That would have to happen twice
on one thread, the second time in its exit handler.

That constructor alone still crashed 31 of 60 runs of the test, probably because another library of its program initializes
OpenSSL first. `SystemRandom` therefore uses `getrandom`.

In such a process the cleanup still runs, so a later key derivation, as for a new stream, used freed state. `expand_key` now computes
its HMAC with OpenSSL's older SHA-256 functions, which have no global state, and has no `thread_local` object.

A build without Intel's IPsec library, as for aarch64, takes AES-GCM from OpenSSL's EVP interface, since the older AES functions are
not constant-time there. Wrong guess: that any use after the cleanup crashes. A cipher that had been fetched before it worked in 3,000 of
3,000 runs, and under Valgrind. Only a first use after it crashed, so the cipher is now fetched when the library is loaded. OpenSSL does not
promise that a cipher outlives the cleanup; `tests/openssl` checks it for the installed version.

**Tests.** `ExitHandler.sends_an_input_after_later_thread_local_objects_are_destroyed`,
`CApiArgumentsTest.a_handle_sends_handshakes_during_an_exit_handler` and `KeyDerivation.works_after_the_exit_handler_of_openssl`.

**Cost.** Two buffers of about a datagram per stream. OpenSSL's state stays allocated at exit.
