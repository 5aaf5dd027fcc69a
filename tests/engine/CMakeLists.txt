add_executable(scripted_engine programs/scripted_engine.cpp)
target_include_directories(scripted_engine PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(scripted_engine PRIVATE twinrender::engine)

twinrender_add_test(engine twinrender_engine_process twinrender::engine)
target_compile_definitions(engine_test PRIVATE SCRIPTED_ENGINE_PATH="$<TARGET_FILE:scripted_engine>")
add_dependencies(engine_test scripted_engine)

# Applies this project's warnings and linters to the examples.
file(GLOB example_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/engines/*.c*)
add_library(engine_example_objects OBJECT ${example_sources})
target_include_directories(engine_example_objects PRIVATE ${PROJECT_SOURCE_DIR}/include)

# A program without the sanitizer's runtime cannot link an instrumented library.
if(TWINRENDER_SANITIZERS)
  target_compile_definitions(engine_test PRIVATE TWINRENDER_HAS_SANITIZERS)
else()
  foreach(engine sparks godot)
    add_test(NAME engine.installed_${engine}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_engine_test.sh ${PROJECT_BINARY_DIR} ${engine})
    set_tests_properties(engine.installed_${engine} PROPERTIES TIMEOUT 600 PROCESSORS 4)
  endforeach()
  add_test(NAME engine.tutorial COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/tutorial_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(engine.tutorial PROPERTIES TIMEOUT 600 PROCESSORS 4)
endif()
