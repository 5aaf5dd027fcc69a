# `recover` trusted the directory of a node that moved with its address

- **Found by** an independent model's test of the earlier fix for [moved nodes](false-verdicts-of-recover.md).
- **Symptom.** A node moved and kept or regained its first `address`. `recover` on its former machine reported no loss, and 0 of 20 acknowledged commands remained.
- **Cause.** A local directory was doubted only if the configured address differed from the log's.
- **Fix.** It is doubted whenever the node could not start on this machine, because its bind or admin address is not local. Nodes in other network namespaces on the same disk look alike,
  so each start writes its address and namespace to `.location`, and such a directory stays intact.
- **Cost.** One small file. A disk that was carried to another machine needs that machine's addresses in the configuration, as its node does anyway.
- **What remains.** Nothing local shows that a container, or a node behind NAT with only wildcard and loopback addresses, now runs elsewhere.
  A second test found three more cases. The first version tested addresses with a bind, which `ip_nonlocal_bind` always allows, so it now lists the interfaces. An address that has returned
  to the former machine, and a `recover` that itself runs in a container, remain: the directory then equals an old disk image, which the plan names as its assumption.
- **Tests.** `operations.test_a_directory_is_not_intact_after_its_address_has_moved` fails without the fix, and `operations.test_a_directory_of_another_network_namespace_is_intact` covers the shared disk.
