twinrender_add_test(quorum_model absl::flat_hash_set absl::hash fmt::fmt)
