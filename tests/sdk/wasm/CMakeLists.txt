# Plays the examples' ride under Node.js.
add_executable(play_node play_node.c)
target_include_directories(play_node PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(play_node PRIVATE twinrender::client)
target_link_options(play_node PRIVATE -sENVIRONMENT=node -sALLOW_MEMORY_GROWTH -sSTACK_SIZE=1MB
  -sEXPORTED_FUNCTIONS=_main,_malloc,_receive_datagram,_run_client "SHELL:--js-library ${CMAKE_CURRENT_SOURCE_DIR}/node_host.js")
set_target_properties(play_node PROPERTIES LINKER_LANGUAGE CXX LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/node_host.js)
