cmake_minimum_required(VERSION 3.25)
project(twinrender VERSION 0.2.0 LANGUAGES C CXX)

option(TWINRENDER_BUILD_TESTS "Build the tests and benchmarks" ON)
set(TWINRENDER_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers -Werror -fno-semantic-interposition)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # At -O3, GCC 12 reports these falsely inside std::vector::insert and std::string's operator+.
  add_compile_options(-Wno-stringop-overflow -Wno-stringop-overread -Wno-array-bounds -Wno-restrict)
else()
  # Clang 19 reports a deprecated call inside libstdc++ 12's std::stable_sort.
  add_compile_options(-Wno-deprecated-declarations)
endif()
if(TWINRENDER_SANITIZERS)
  add_compile_options(-fsanitize=${TWINRENDER_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${TWINRENDER_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

twinrender_add_subdirectories(src)
include(cmake/layering.cmake)
twinrender_add_subdirectories(lab)
add_subdirectory(program)
add_subdirectory(games)
include(cmake/install.cmake)
include(cmake/package.cmake)

if(TWINRENDER_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
