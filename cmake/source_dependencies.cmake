# Replaces dependencies.cmake's packages for a target that Debian lacks, such as WebAssembly. It builds the portable
# code of the sources that scripts/fetch_client_sources.sh unpacks, under the same target names.
block(PROPAGATE bearssl_library protozero_directory)
set(sources ${PROJECT_SOURCE_DIR}/build/client-sources)
if(NOT EXISTS ${sources})
  message(FATAL_ERROR "${sources} does not exist: run scripts/fetch_client_sources.sh")
endif()
get_directory_property(project_options COMPILE_OPTIONS)
set_directory_properties(PROPERTIES COMPILE_OPTIONS -w)

# Debian's build files for Abseil link libatomic with options that only a native linker has.
set(abseil_sources base/internal/raw_logging.cc base/internal/throw_delegate.cc container/internal/raw_hash_set.cc
  hash/internal/city.cc hash/internal/hash.cc hash/internal/low_level_hash.cc)
list(TRANSFORM abseil_sources PREPEND ${sources}/abseil/absl/)
add_library(abseil STATIC ${abseil_sources})
target_include_directories(abseil SYSTEM PUBLIC ${sources}/abseil)
add_library(absl::flat_hash_map ALIAS abseil)
add_library(absl::inlined_vector ALIAS abseil)

add_subdirectory(${sources}/fmtlib fmt EXCLUDE_FROM_ALL SYSTEM)

add_library(highway INTERFACE)
target_include_directories(highway SYSTEM INTERFACE ${sources}/highway)
target_compile_definitions(highway INTERFACE HWY_COMPILE_ONLY_STATIC)
add_library(hwy::hwy ALIAS highway)

add_library(lz4 STATIC ${sources}/lz4/lib/lz4.c)
target_include_directories(lz4 SYSTEM PUBLIC ${sources}/lz4/lib)
add_library(PkgConfig::lz4 ALIAS lz4)

set(isal_sources crc/crc_base.c crc/crc64_base.c crc/crc_base_aliases.c erasure_code/ec_base.c
  erasure_code/ec_base_aliases.c igzip/adler32_base.c igzip/hufftables_c.c igzip/igzip_base_aliases.c
  igzip/igzip.c igzip/igzip_inflate.c)
list(TRANSFORM isal_sources PREPEND ${sources}/libisal/)
file(COPY ${sources}/libisal/include/ DESTINATION ${PROJECT_BINARY_DIR}/isal/isa-l)
add_library(isal STATIC ${isal_sources} ${CMAKE_CURRENT_LIST_DIR}/isal_adler32.c)
set_source_files_properties(${sources}/libisal/igzip/igzip_base_aliases.c PROPERTIES
  COMPILE_DEFINITIONS adler32_base=compute_adler32)
target_include_directories(isal SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/isal PRIVATE ${sources}/libisal/include)
add_library(PkgConfig::isal ALIAS isal)

file(GLOB bearssl_sources ${sources}/bearssl/src/symcipher/aes_ct64*.c ${sources}/bearssl/src/codec/*32*.c)
add_library(bearssl STATIC ${bearssl_sources} ${sources}/bearssl/src/aead/gcm.c
  ${sources}/bearssl/src/hash/ghash_ctmul64.c ${sources}/bearssl/src/hash/sha2small.c)
target_include_directories(bearssl SYSTEM PUBLIC ${sources}/bearssl/inc PRIVATE ${sources}/bearssl/src)
set(bearssl_library bearssl)

set(protozero_directory ${sources}/protozero/include)
set_directory_properties(PROPERTIES COMPILE_OPTIONS "${project_options}")
endblock()
