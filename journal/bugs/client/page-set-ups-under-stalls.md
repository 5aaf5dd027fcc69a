# A stalling device set up two channels per second

**Found by** the investigation of browser tests that failed on a busy host with 35% of stolen time.

**Symptom.** A riding page created 94 and 97 peer connections in 40 s, and none with a reply timeout of 1.5 s. Each blocked its main thread, and
it had 821 and 921 refreshes instead of 1,019.

**Cause.** [The reply timeout had fallen](browser-silent-channels.md) from 750 to 130 ms. On such a device most probes and many frames are later than that, so each
started a set-up, which its reply cancelled.

**Fix.** After two overdue replies of one edge within 10 s, that edge's timeout is 750 ms again. The same ride then created 31 connections.

**Test.** `browser.Browser.starts_few_set_ups_while_stalls_delay_every_reply`, which had 101 set-ups and now has 3.

**Cost.** A new source address within 10 s of two stalls takes 620 ms longer to repair. One stall changes nothing.
