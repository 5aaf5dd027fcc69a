twinrender_add_module(logic twinrender_protocol twinrender_world PkgConfig::raft absl::node_hash_map absl::flat_hash_set)
