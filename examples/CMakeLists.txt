# A project of its own, built against an installed twinrender. See docs/integration.md.
cmake_minimum_required(VERSION 3.25)
project(twinrender_examples LANGUAGES C CXX)

find_package(twinrender 0.1 REQUIRED)

add_executable(lanterns lanterns.cpp)
target_link_libraries(lanterns PRIVATE twinrender::server twinrender::heap)

foreach(name play play_hosted play_stereo)
  add_executable(${name} ${name}.c)
  target_link_libraries(${name} PRIVATE twinrender::client)
endforeach()

find_library(lz4_library lz4)
if(lz4_library)
  find_package(Threads REQUIRED)
  add_executable(play_surfaces play_surfaces.c)
  target_link_libraries(play_surfaces PRIVATE twinrender::client ${lz4_library} Threads::Threads)
else()
  message(STATUS "Skipping play_surfaces, which needs LZ4 (liblz4-dev)")
endif()

find_package(SDL2 CONFIG QUIET)
if(SDL2_FOUND)
  add_executable(desktop desktop/avatar.c desktop/main.c desktop/sound.c desktop/view.c)
  # SDL2test has the font.
  target_link_libraries(desktop PRIVATE twinrender::client SDL2::SDL2test SDL2::SDL2 m)
else()
  message(STATUS "Skipping the desktop client, which needs SDL2 (libsdl2-dev)")
endif()
