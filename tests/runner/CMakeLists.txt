twinrender_add_test(runner twinrender_runner PROCESSORS 4)
target_compile_definitions(runner_test PRIVATE TWINRENDER_PROGRAM="$<TARGET_FILE:twinrender>")
add_dependencies(runner_test twinrender)
