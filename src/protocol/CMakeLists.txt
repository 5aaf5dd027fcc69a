twinrender_add_module(protocol OpenSSL::Crypto PkgConfig::isal fmt::fmt absl::flat_hash_map absl::inlined_vector)
target_include_directories(twinrender_protocol SYSTEM PRIVATE ${protozero_directory})
target_compile_definitions(twinrender_protocol PUBLIC TWINRENDER_DISTINCT_INTEGERS)

# Intel's library uses VAES, which OpenSSL 3.0 does not, and saves about 2.5 µs per frame at each end. It exists only for
# x86-64. Turn it off for a client library that must be small. See journal/datagram-encryption.md.
string(COMPARE EQUAL "${CMAKE_SYSTEM_PROCESSOR}" x86_64 is_x86_64)
option(TWINRENDER_USE_IPSEC_MB "Compute AES-GCM with Intel's IPsec Multi-Buffer library instead of OpenSSL" ${is_x86_64})
if(TWINRENDER_USE_IPSEC_MB)
  find_library(ipsec_mb_library libIPSec_MB.a REQUIRED)
  target_link_libraries(twinrender_protocol PRIVATE ${ipsec_mb_library})
  target_compile_definitions(twinrender_protocol PUBLIC TWINRENDER_USE_IPSEC_MB)
  set_source_files_properties(aes_gcm_openssl.cpp PROPERTIES HEADER_FILE_ONLY ON)
else()
  set_source_files_properties(aes_gcm_ipsec_mb.cpp PROPERTIES HEADER_FILE_ONLY ON)
endif()
