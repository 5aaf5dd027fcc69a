find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME benchmarks.trace_bound COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/trace_bound_test.py)
set_tests_properties(benchmarks.trace_bound PROPERTIES ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/benchmarks)
