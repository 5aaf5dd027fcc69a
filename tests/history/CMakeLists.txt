twinrender_add_test(history twinrender_history)
target_compile_definitions(history_test PRIVATE
  SUMMARY_VERSION_1_PATH="${CMAKE_CURRENT_SOURCE_DIR}/summary_version_1.bin"
  SUMMARY_VERSION_2_PATH="${CMAKE_CURRENT_SOURCE_DIR}/summary_version_2.bin"
  SUMMARY_VERSION_3_PATH="${CMAKE_CURRENT_SOURCE_DIR}/summary_version_3.bin")
