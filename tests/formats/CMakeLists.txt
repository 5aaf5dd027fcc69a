twinrender_add_test(formats twinrender_logic twinrender_runtime)
target_compile_definitions(formats_test PRIVATE
  PROGRAM_VERSION="${PROJECT_VERSION}" VERSIONS_PATH="${CMAKE_CURRENT_SOURCE_DIR}/versions.txt")
