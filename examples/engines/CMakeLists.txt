# A project of its own, built against an installed twinrender. See docs/engines.md.
cmake_minimum_required(VERSION 3.25)
project(twinrender_engine_examples LANGUAGES C CXX)

find_package(twinrender 0.6 REQUIRED)

add_executable(engine_server engine_server.cpp)
target_link_libraries(engine_server PRIVATE twinrender::server)

foreach(engine sparks_engine godot_bridge)
  add_executable(${engine} ${engine}.c)
  target_link_libraries(${engine} PRIVATE twinrender::engine)
endforeach()
