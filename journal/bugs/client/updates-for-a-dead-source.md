# A client that waited for room filled its uplink

**Found by** an independent tester (a model).

**Symptom.** After 6 s beside a full neighbor, a player with an uplink of 250 to 400 kbit/s and a deep queue got no frame for 25 s once there was room.

**Cause.** The [full update rate after a probe's reply](updates-after-a-radio-outage.md) applied whenever no attempt ran, and each update carried all pending inputs.

**Fix.** It ends once the source has failed.

**Test.** `DeadSource.gets_10_updates_per_second_while_no_site_has_room`.

**Cost.** A failed source that returns resumes up to 100 ms later.
