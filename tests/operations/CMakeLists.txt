# Debian's interpreter, since it has the module of python3-selenium.
find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)

add_executable(modified_node modified_node.cpp)
target_link_libraries(modified_node PRIVATE twinrender_program twinrender_creatures)
set(environment TWINRENDER_PROGRAM=$<TARGET_FILE:twinrender> TWINRENDER_MODIFIED_PROGRAM=$<TARGET_FILE:modified_node>)

# Registers each unittest method of each *_test.py as a test of its own.
file(GLOB test_paths CONFIGURE_DEPENDS *_test.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${test_paths})
foreach(test_path ${test_paths})
  file(STRINGS ${test_path} definitions REGEX "^    def test_")
  foreach(definition ${definitions})
    string(REGEX MATCH "test_[a-z0-9_]+" method ${definition})
    add_test(NAME operations.${method} COMMAND ${TWINRENDER_PYTHON} -B ${test_path} -k *.${method})
    set_tests_properties(operations.${method} PROPERTIES
      ENVIRONMENT "${environment}" PROCESSORS 4 SKIP_RETURN_CODE 77 SKIP_REGULAR_EXPRESSION "OK \\(skipped")
  endforeach()
endforeach()
# A freeze has the expected cause only if no stall of 1 s coincides with it, so this test gets cores for its 28 players.
set_tests_properties(operations.test_backend_finds_each_freeze_a_minute_after_an_edge_with_28_players_died
  PROPERTIES PROCESSORS 16)
