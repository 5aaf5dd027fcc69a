# Tests the cryptography of builds without OpenSSL.
find_library(bearssl_library bearssl REQUIRED)
twinrender_add_test(bearssl ${bearssl_library} fmt::fmt)
target_sources(bearssl_test PRIVATE
  ${PROJECT_SOURCE_DIR}/src/protocol/aes_gcm_bearssl.cpp ${PROJECT_SOURCE_DIR}/src/protocol/sha256_bearssl.cpp)
target_include_directories(bearssl_test PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(bearssl_test PRIVATE TWINRENDER_DISTINCT_INTEGERS)
