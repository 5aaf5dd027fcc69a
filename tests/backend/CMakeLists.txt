twinrender_add_test(backend twinrender_logic twinrender_edge twinrender_simulator ZLIB::ZLIB)

add_executable(backend_node program/backend_node.cpp)
target_include_directories(backend_node PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(backend_node PRIVATE twinrender_program twinrender_creatures ZLIB::ZLIB)

add_executable(backend_example ${PROJECT_SOURCE_DIR}/examples/lanterns.cpp)
target_link_libraries(backend_example PRIVATE twinrender::server)
add_executable(backend_play ${PROJECT_SOURCE_DIR}/examples/play.c)
target_link_libraries(backend_play PRIVATE twinrender::client)
# Only the C++ driver links the sanitizer runtime that an instrumented client library needs.
set_target_properties(backend_play PROPERTIES LINKER_LANGUAGE CXX)

# Registers each unittest method of each *_test.py as a test of its own.
find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)
foreach(pair process:backend_node store:backend_node example:backend_example)
  string(REPLACE ":" ";" pair ${pair})
  list(POP_FRONT pair name program)
  set(test_path ${CMAKE_CURRENT_SOURCE_DIR}/backend_${name}_test.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${test_path})
  file(STRINGS ${test_path} definitions REGEX "^    def test_")
  foreach(definition ${definitions})
    string(REGEX MATCH "test_[a-z0-9_]+" method ${definition})
    add_test(NAME backend.BackendProcess.${method} COMMAND ${TWINRENDER_PYTHON} -B ${test_path} -k *.${method})
    set_tests_properties(backend.BackendProcess.${method} PROPERTIES PROCESSORS 4 ENVIRONMENT
      "TWINRENDER_PROGRAM=$<TARGET_FILE:${program}>;TWINRENDER_MODIFIED_PROGRAM=$<TARGET_FILE:${program}>;PLAY_PROGRAM=$<TARGET_FILE:backend_play>;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/operations:${PROJECT_SOURCE_DIR}/examples/backend")
  endforeach()
endforeach()
