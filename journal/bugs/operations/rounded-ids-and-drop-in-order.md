# Logs had ids that parsers round, and a numbered drop-in had no effect

- **Found by** an independent model's reading of the logs and of systemd's documentation.
- **Symptom.** A parser of doubles changed a logged `session_id`. With `50-gpu.conf`, an engine's sandbox stayed on.
- **Cause.** The ids have 63 and 64 bits, and were JSON numbers. Drop-ins apply in the order of their names, and the packaged one was `common.conf`.
- **Fix.** The ids are strings, and the drop-in is `00-common.conf`.
- **Tests.** `Timeline.logged_ids_survive_a_parser_of_doubles` and `test_a_numbered_systemd_drop_in_overrides_the_packaged_one`.
