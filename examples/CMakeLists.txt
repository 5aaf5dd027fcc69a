# A project of its own, built against an installed twinrender. See docs/integration.md.
cmake_minimum_required(VERSION 3.25)
project(twinrender_examples LANGUAGES C CXX)

find_package(twinrender 0.1 REQUIRED)

add_executable(lanterns lanterns.cpp)
target_link_libraries(lanterns PRIVATE twinrender::server)

add_executable(play play.c)
target_link_libraries(play PRIVATE twinrender::client)
