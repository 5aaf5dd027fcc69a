# A Range header blocked or crashed the HTTP servers

**Found by** an independent model that tested the use of the kernel and of libraries.

**Symptom.** Without the secret, 40 requests with 4,000 ranges each blocked the admin server for 20 s. A range of 8,000
digits crashed a node whose stack limit was unlimited.

**Cause.** cpp-httplib 0.11 matches the field with a recursive `std::regex` before routing, and copies the reply once
per range. Its request callback runs after that match, so it cannot help.

**Fix.** `HttpServer`, which nodes and the dashboard share, removes the field before the library reads the header. It
also reduces `Accept-Encoding` to gzip, since Brotli is the other expensive work that a request without the secret could
select.

**Test.** `AdminApiTest.range_fields_are_ignored` and `replies_are_never_compressed_with_brotli`.

**Cost and limits.** No partial downloads. They were never valid, since each request creates a new backup.
