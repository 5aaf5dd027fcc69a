find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)

# next_release runs the nodes of an imagined next release: the same sources, with edited copies of these files.
set(edited_files edge/replica/command_batcher.h logic/consensus/peer_messages.h logic/peer_envelope.h
  logic/state/logic_state.cpp logic/state/logic_state.h logic/tick_entry.h protocol/commands.h protocol/feed_messages.h
  protocol/handshake_messages.h protocol/stream_messages.h runtime/tls/connection.h runtime/tls/hello.h)
set(overlay_directory ${CMAKE_CURRENT_BINARY_DIR}/overlay)
foreach(file ${edited_files})
  list(APPEND sources ${overlay_directory}/${file})
  add_custom_command(OUTPUT ${overlay_directory}/${file}
    COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/edit_source.py
            ${PROJECT_SOURCE_DIR}/src/${file} ${overlay_directory}/${file}
    DEPENDS edit_source.py ${PROJECT_SOURCE_DIR}/src/${file})
endforeach()
# These depend on the layout of an edited type. The libraries provide the rest.
foreach(directory src/daemon src/edge src/logic src/runtime/tls src/world lab/emulation)
  file(GLOB_RECURSE directory_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${directory}/*.cpp)
  list(APPEND sources ${directory_sources})
endforeach()
list(REMOVE_ITEM sources ${PROJECT_SOURCE_DIR}/src/logic/state/logic_state.cpp)
add_library(next_release_objects OBJECT ${sources} ${PROJECT_SOURCE_DIR}/src/cli/node_command.cpp)
target_include_directories(next_release_objects BEFORE PRIVATE ${overlay_directory})
target_compile_definitions(next_release_objects PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
target_compile_options(next_release_objects PRIVATE -O1 -g0 -w)
target_link_libraries(next_release_objects PUBLIC twinrender_cli twinrender_emulation)
set_target_properties(next_release_objects PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_executable(next_release next_release_main.cpp)
target_include_directories(next_release PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(next_release PRIVATE next_release_objects twinrender_creatures twinrender_heap)

set(environment PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/operations TWINRENDER_PROGRAM=$<TARGET_FILE:twinrender>
  TWINRENDER_MODIFIED_PROGRAM=$<TARGET_FILE:twinrender> TWINRENDER_NEXT_PROGRAM=$<TARGET_FILE:next_release>)
function(add_release_tests suite_name file_name)
  set(test_path ${CMAKE_CURRENT_SOURCE_DIR}/${file_name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${test_path})
  file(STRINGS ${test_path} definitions REGEX "^    def test_")
  foreach(definition ${definitions})
    string(REGEX MATCH "test_([a-z0-9_]+)" method ${definition})
    set(test_name upgrade.${suite_name}.${CMAKE_MATCH_1})
    add_test(NAME ${test_name} COMMAND ${TWINRENDER_PYTHON} -B ${test_path} -k *.${method})
    set_tests_properties(${test_name} PROPERTIES ENVIRONMENT "${environment}" PROCESSORS 4)
  endforeach()
endfunction()
add_release_tests(RollingUpgrade rolling_upgrade_test.py)
add_release_tests(ContentUpdate content_update_test.py)
