# The admin server buffered a chunk's size line without a limit

**Found by** an independent tester (a model), as a lead.

**Symptom.** A chunked request with the secret could occupy any amount of memory, despite the limits of headers and bodies.

**Cause.** The HTTP library collects a line before it parses it, and only the chunks' data counted against the body's limit.

**Fix.** The stream that feeds the library ends any line after 16 KiB.

**Test.** `AdminApiTest.a_chunk_size_line_is_not_read_beyond_the_header_limit`.
