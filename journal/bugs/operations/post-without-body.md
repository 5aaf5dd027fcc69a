# A POST without a body was refused

**Found by** an independent model that tested the operator's tools.

**Symptom.** `curl -X POST` to `/drain/start` held a thread for 2 s and got status 400.

**Cause.** Without `Content-Length`, cpp-httplib reads a request's body until the connection closes.

**Fix.** A request with neither that field nor `Transfer-Encoding` has an empty body.

**Test.** `AdminApiTest.a_post_without_content_length_has_an_empty_body`.

**Cost and limits.** None.
