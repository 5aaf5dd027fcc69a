twinrender_add_module(program twinrender_cli twinrender_lab_commands twinrender_emulation)
target_compile_definitions(twinrender_program PRIVATE TWINRENDER_VERSION="${PROJECT_VERSION}")

twinrender_add_shared_library(server $<TARGET_OBJECTS:twinrender_program> $<TARGET_OBJECTS:twinrender_imaging>
                              $<TARGET_OBJECTS:twinrender_video> $<TARGET_OBJECTS:twinrender_engine_process>)
target_link_libraries(twinrender_server_shared PRIVATE twinrender_program)
target_compile_features(twinrender_server_shared INTERFACE cxx_std_20)
# Before version 1.0, each minor release may change the C++ ABI of game.h, so a program must not load another one's.
set_target_properties(twinrender_server_shared PROPERTIES SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
