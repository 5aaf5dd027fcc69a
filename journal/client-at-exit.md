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

**Limit.** In a process that initializes OpenSSL before this library, the cleanup still runs. A key derivation after it, as for a
new stream, uses freed state.

**Tests.** `ExitHandler.sends_an_input_after_later_thread_local_objects_are_destroyed` and
`CApiArgumentsTest.a_handle_sends_handshakes_during_an_exit_handler`.

**Cost.** Two buffers of about a datagram per stream. OpenSSL's state stays allocated at exit.
