twinrender_add_module(protocol OpenSSL::Crypto PkgConfig::isal fmt::fmt absl::flat_hash_map absl::inlined_vector)
