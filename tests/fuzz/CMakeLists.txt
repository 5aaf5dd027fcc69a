file(GLOB sources CONFIGURE_DEPENDS targets/*.cpp)
# The client library does not export the parsers of its settings.
add_library(fuzz_targets STATIC ${sources} ${PROJECT_SOURCE_DIR}/src/sdk/settings_conversion.cpp)
target_include_directories(fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fuzz_targets PUBLIC twinrender_video twinrender_creatures twinrender_dashboard twinrender_emulation twinrender_runner
  twinrender_simulator ZLIB::ZLIB)

twinrender_add_test(fuzz fuzz_targets)

# Every build compiles the entry points, so that the linters see them. Only the fuzz preset can link them.
add_library(fuzz_entry_points OBJECT program/entry_points.cpp)
target_link_libraries(fuzz_entry_points PUBLIC fuzz_targets)
if(TWINRENDER_SANITIZERS MATCHES fuzzer)
  add_executable(twinrender_fuzzer)
  target_link_libraries(twinrender_fuzzer PRIVATE fuzz_entry_points)
  target_link_options(twinrender_fuzzer PRIVATE -fsanitize=fuzzer)
endif()
