twinrender_add_test(sdk twinrender::client twinrender_program twinrender_creatures)

# Applies this project's warnings and linters to the examples.
file(GLOB client_examples CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/play*.c)
add_library(example_objects OBJECT ${PROJECT_SOURCE_DIR}/examples/lanterns.cpp ${client_examples})
find_package(SDL2 CONFIG QUIET)
if(SDL2_FOUND)
  file(GLOB desktop_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/examples/desktop/*.c)
  target_sources(example_objects PRIVATE ${desktop_sources})
  target_link_libraries(example_objects PRIVATE SDL2::SDL2)
  set(desktop_directory ${PROJECT_SOURCE_DIR}/examples/desktop)
  add_executable(desktop_view_test desktop_view_test.c ${desktop_directory}/view.c ${desktop_directory}/avatar.c)
  target_include_directories(desktop_view_test PRIVATE ${desktop_directory} ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(desktop_view_test PRIVATE twinrender_client_shared SDL2::SDL2test SDL2::SDL2 m)
  # Only the C++ driver links the sanitizer runtime that an instrumented client library needs.
  set_target_properties(desktop_view_test PROPERTIES LINKER_LANGUAGE CXX)
  add_test(NAME sdk.desktop_view COMMAND desktop_view_test)
  set_tests_properties(sdk.desktop_view PROPERTIES ENVIRONMENT "SDL_VIDEODRIVER=dummy;ASAN_OPTIONS=detect_leaks=0")
endif()
target_include_directories(example_objects PRIVATE ${PROJECT_SOURCE_DIR}/include)

# A program without the sanitizer's runtime cannot link an instrumented library.
if(NOT TWINRENDER_SANITIZERS)
  add_test(NAME sdk.installed_package COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/installed_package_test.sh ${PROJECT_BINARY_DIR})
  add_test(NAME sdk.installed_desktop_client
    COMMAND xvfb-run --auto-servernum ${CMAKE_CURRENT_SOURCE_DIR}/desktop_client_test.sh ${PROJECT_BINARY_DIR})
  set_tests_properties(sdk.installed_package sdk.installed_desktop_client PROPERTIES TIMEOUT 900 PROCESSORS 2)
  foreach(preset aarch64 armhf)
    add_test(NAME sdk.${preset}_client
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/cross_client_test.sh $<TARGET_FILE:twinrender> ${preset})
    set_tests_properties(sdk.${preset}_client PROPERTIES TIMEOUT 1800 PROCESSORS 4)
  endforeach()
  add_test(NAME sdk.wasm_client COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/wasm_client_test.sh $<TARGET_FILE:twinrender>)
  set_tests_properties(sdk.wasm_client PROPERTIES TIMEOUT 600 PROCESSORS 2 SKIP_RETURN_CODE 77 FIXTURES_REQUIRED wasm)
endif()
