twinrender_add_test(daemon twinrender_program twinrender_daemon twinrender_runner twinrender_creatures)
target_compile_definitions(daemon_test PRIVATE SCRIPTED_ENGINE_PATH="$<TARGET_FILE:scripted_engine>")
target_compile_definitions(daemon_test PRIVATE TWINRENDER_PROGRAM="$<TARGET_FILE:twinrender>")
add_dependencies(daemon_test twinrender scripted_engine)
