# A resume hint is reported as a refusal

**Found by** three independent testers (models).

**Symptom.** `FRAMES_STOPPED` gave the reason `refused` during a logic outage, or just after its end.

**Cause.** An edge answers a restarted application's first attach with a resume hint, which is a `stale_request` refusal.
The client follows it at once, but `OutageReporter::record_reply` records it as `refused`, which outranks `logic_outage`.
A hint just after the outage's start can outlast the 1 s until the first report. A hint at its end is reported until the first frame.

**Evidence.** In simulated outages of 3 s with a one-way delay of 40 ms, 24 of 24 restarts reported `refused`, for 0.2 to 0.8 s, and 0 of 24
new sessions did. A drained site made no difference. With the default link, 3 of 28 restarts did. The cause is from reading the code.
The testers' runs were not traced, so they may include other triggers: the 50 ms between a session's admissions uses the same refusal.

**Fix.** No `stale_request` counts as a refusal, since it concerns one request and the site admits the next. It is evidence that the
site answers, which every other reason outranks.

**Test.** `OutageEventTest.logic_outage_at_an_application_restart`, which fails without the fix.
