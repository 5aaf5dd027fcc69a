twinrender_add_module(protocol OpenSSL::Crypto PkgConfig::isal fmt::fmt absl::flat_hash_map absl::inlined_vector)

# Intel's library uses VAES, which OpenSSL 3.0 does not, and saves about 2.5 µs per frame at each end. It is off because
# it exists only for x86-64. Turn it on, with the package libipsec-mb-dev, for edges and load generators on x86-64.
# See journal/datagram-encryption.md.
option(TWINRENDER_USE_IPSEC_MB "Compute AES-GCM with Intel's IPsec Multi-Buffer library instead of OpenSSL" OFF)
if(TWINRENDER_USE_IPSEC_MB)
  find_library(ipsec_mb_library libIPSec_MB.a REQUIRED)
  target_link_libraries(twinrender_protocol PRIVATE ${ipsec_mb_library})
  set_source_files_properties(aes_gcm_openssl.cpp PROPERTIES HEADER_FILE_ONLY ON)
else()
  set_source_files_properties(aes_gcm_ipsec_mb.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
