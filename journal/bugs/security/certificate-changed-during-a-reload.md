# A node loaded an expired certificate that was written during a reload

**Found by** `operations.test_a_node_refuses_to_reload_a_certificate_outside_its_validity_period`, with the `tsan` preset's timing.

**Symptom.** An edge's certificate had expired a day ago, although a reload must refuse such a file.

**Cause.** A reload read the files to see whether they had changed, and then read them again, without the check of the validity period if they had not. The test replaced the file between the two reads of the reload with which an edge starts.

**Fix.** The context that was compared is the one that is installed. A second read is always checked.

**Test.** No test forces the interleaving.
