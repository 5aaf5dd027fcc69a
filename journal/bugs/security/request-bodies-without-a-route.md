# An authorized request without a route was buffered whole

**Found by** an independent tester (a model), which sent a restore of 100 MiB to an edge.

**Symptom.** The edge answered 404, and kept 201 MiB more resident memory.

**Cause.** Only `add_post_route` limits a body, and cpp-httplib reads that of a POST, PUT, PATCH or DELETE before it finds no handler.

**Fix.** `HttpServer` answers 404 before the body, unless the request is a GET, a HEAD or a POST to a registered path. A catch-all pattern
was rejected, since `std::regex` recurses once per character of the path.

**Test.** `AdminApiTest.the_body_of_a_request_without_a_route_is_not_read`.

**Cost.** The sender of a large body may see a closed connection instead of the 404.
