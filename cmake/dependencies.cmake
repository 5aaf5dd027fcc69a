# The server needs the defaults of these three. See docs/porting.md.
include(CMakeDependentOption)
cmake_dependent_option(TWINRENDER_CLIENT_THREADS "Include the handles that have their own threads and sockets" ON
  TWINRENDER_CLIENT_ONLY ON)
cmake_dependent_option(TWINRENDER_USE_OPENH264 "Include a software decoder for the codec h264" ON
  TWINRENDER_CLIENT_ONLY ON)
# BearSSL is portable C, but takes about 20 µs per datagram. Turn it on where OpenSSL is unavailable or too large. See
# journal/portable-client.md.
cmake_dependent_option(TWINRENDER_USE_BEARSSL "Compute AES-GCM and SHA-256 with BearSSL instead of OpenSSL" OFF
  TWINRENDER_CLIENT_ONLY OFF)

if(EMSCRIPTEN)
  include(cmake/source_dependencies.cmake)
else()
  find_package(PkgConfig REQUIRED)
  if(TWINRENDER_CLIENT_THREADS)
    find_package(Threads REQUIRED)
  endif()
  if(TWINRENDER_USE_BEARSSL)
    find_library(bearssl_library bearssl REQUIRED)
  else()
    find_package(OpenSSL 3.0 REQUIRED)
  endif()
  find_package(absl REQUIRED)
  find_package(fmt REQUIRED)
  find_package(hwy REQUIRED)
  find_path(protozero_directory protozero/pbf_reader.hpp REQUIRED)
  pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
  pkg_check_modules(lz4 REQUIRED IMPORTED_TARGET liblz4)
  if(TWINRENDER_USE_OPENH264)
    pkg_check_modules(openh264 REQUIRED IMPORTED_TARGET openh264)
  endif()
endif()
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
