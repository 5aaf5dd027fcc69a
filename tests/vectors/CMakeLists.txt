find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)

add_executable(print_vectors print_vectors.cpp)
target_include_directories(print_vectors PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_options(print_vectors PRIVATE -O0)
target_link_libraries(print_vectors PRIVATE twinrender_logic absl::strings nlohmann_json::nlohmann_json)

add_test(NAME vectors.compatibility COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/vectors_test.py
  $<TARGET_FILE:print_vectors> ${PROJECT_VERSION})
