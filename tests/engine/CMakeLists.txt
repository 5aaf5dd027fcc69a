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

