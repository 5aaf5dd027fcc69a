find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL 3.0 REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(hwy REQUIRED)
find_path(protozero_directory protozero/pbf_reader.hpp REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
pkg_check_modules(openh264 REQUIRED IMPORTED_TARGET openh264)
if(NOT TWINRENDER_CLIENT_ONLY)
  find_package(PNG REQUIRED)
  find_package(ZLIB REQUIRED)
  find_package(CLI11 REQUIRED)
  find_package(tomlplusplus REQUIRED)
  find_package(nlohmann_json REQUIRED)
  find_package(prometheus-cpp REQUIRED)
  pkg_check_modules(raft REQUIRED IMPORTED_TARGET raft=0.22.1)
  pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
  find_library(csv_library csv REQUIRED)
  find_package(Freetype REQUIRED)
endif()

# Compile AVX-512 with byte compression, skip SSE4, which gains nothing over SSSE3 here, and fall back to 128-bit
# emulation instead of single lanes. Highway distrusts that emulation under GCC 12.2, so the tests run every target.
# SVE's vectors have no operators, so aarch64 uses NEON.
set(TWINRENDER_HIGHWAY_DEFINITIONS HWY_WANT_AVX3_DL HWY_BROKEN_EMU128=0
  "HWY_DISABLED_TARGETS=(HWY_SSE4|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128)")
