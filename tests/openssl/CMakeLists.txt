# Tests the AES-GCM of builds without Intel's IPsec library, whichever one this build uses.
twinrender_add_test(openssl OpenSSL::Crypto fmt::fmt)
target_sources(openssl_test PRIVATE ${PROJECT_SOURCE_DIR}/src/protocol/aes_gcm_openssl.cpp)
target_include_directories(openssl_test PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(openssl_test PRIVATE TWINRENDER_DISTINCT_INTEGERS)
