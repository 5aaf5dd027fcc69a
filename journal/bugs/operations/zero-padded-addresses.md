# A zero-padded IPv4 address was octal

**Found by** an independent tester (a model).

**Symptom.** `127.000.000.010` became 127.0.0.8.

**Cause.** `getaddrinfo` reads a leading zero as octal.

**Fix.** `split_address` refuses a padded number above 7, which covers the configuration, the options and the admin API. Smaller
ones mean the same in both bases, so configurations with them keep working. The client library already refused all padding. Such
an address in a stored membership makes its member unreachable, and does not stop the node that dials it.

**Tests.** `AddressText.zero_padded_number_is_never_read_as_octal` and `operations.test_a_zero_padded_address_is_invalid`.

**Cost.** A configuration that relied on the octal reading must be edited.
