find_program(TWINRENDER_PYTHON python3 HINTS /usr/bin REQUIRED)
foreach(name clang_tidy layering)
  add_test(NAME lint.${name} COMMAND ${TWINRENDER_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
endforeach()
