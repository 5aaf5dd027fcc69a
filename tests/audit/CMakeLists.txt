add_executable(audit_node programs/node_main.cpp)
target_link_libraries(audit_node PRIVATE twinrender_program twinrender_engine_process ZLIB::ZLIB)

add_executable(audit_next_node programs/next_node_main.cpp)
target_include_directories(audit_next_node PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(audit_next_node PRIVATE next_release_objects twinrender_engine_process ZLIB::ZLIB)

add_executable(audit_engine programs/engine_main.cpp)
target_link_libraries(audit_engine PRIVATE twinrender::engine)

add_custom_target(audit_programs DEPENDS audit_node audit_next_node audit_engine twinrender_client_shared)

# Python cannot load a client library that needs a sanitizer's runtime.
if(NOT TWINRENDER_SANITIZERS)
  find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)
  add_test(NAME audit.promises_hold_and_each_check_can_fail
    COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/audit_test.py)
  add_test(NAME audit.log_of_format_8_replays
    COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/stored_log_test.py)
  set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/benchmarks:${PROJECT_SOURCE_DIR}/examples/backend
    AUDIT_PROGRAMS=$<TARGET_FILE_DIR:audit_node> AUDIT_LIBRARY=$<TARGET_FILE:twinrender_client_shared>)
  set_tests_properties(audit.promises_hold_and_each_check_can_fail audit.log_of_format_8_replays PROPERTIES
    ENVIRONMENT "${environment}" SKIP_RETURN_CODE 77)
  set_tests_properties(audit.promises_hold_and_each_check_can_fail PROPERTIES PROCESSORS 4)
endif()
