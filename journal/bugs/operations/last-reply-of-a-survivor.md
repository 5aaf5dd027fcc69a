# `recover` failed after its recovery, because a survivor exited before its reply

**Found by** `operations.test_survivors_on_other_machines_serve_their_logs_and_are_fenced`, with the `tsan` preset's timing.

**Symptom.** `recover` printed the new cluster id, and then exited with 1 and "is unreachable: no reply". The other `recover --serve` processes kept waiting. No data was affected.

**Cause.** The last request's handler wakes the main thread, which destroys the HTTP server. Since the fix of [the exit during a download](exit-during-a-download.md), that failed every write, also one that would not wait.

**Fix.** A stopping server still writes what the socket takes at once.

**Test.** `AdminApiTest.a_request_that_ends_the_server_gets_its_reply`.
