# Admin commands expired while they connected

**Found by** a test with a name that has an A and an AAAA record, behind a firewall that drops IPv6.

**Symptom.** Each connection took 2 s to fall back to IPv4. `status` worked, but `drain`, `migrations pause` and `keys reload` always failed.

**Cause.** A command reads the node's clock, and is valid for 1 s from then. The client resolved the name and connected again in between.

**Fix.** The server keeps the connection after `GET /time`, and the client sends the command on it. A longer lifetime would have weakened the guarantee that
an interrupted command takes effect within 2 s or never. A round trip of 1 s still fails, as that guarantee requires.

**Tests.** `daemon.AdminApiTest.a_command_needs_no_connection_after_its_request_time`. Behind the firewall, 0 of the 3 commands failed.
