# Builds every .cpp file below the calling directory into the static library twinrender_<name>.
# The remaining arguments are the libraries that it links. Only a module of lab/ has lab/ in its include path.
function(twinrender_add_module name)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH parent_directory)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(twinrender_${name} STATIC ${sources})
  target_include_directories(twinrender_${name} PUBLIC
    $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
    $<BUILD_INTERFACE:${parent_directory}>)
  target_link_libraries(twinrender_${name} PUBLIC ${ARGN})
endfunction()

# Builds every .cpp file in the calling directory into the GoogleTest program <name>_test.
# The remaining arguments are the libraries that it links.
# PROCESSORS N reserves that many cores for each test.
function(twinrender_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" PROCESSORS "")
  if(NOT test_PROCESSORS)
    set(test_PROCESSORS 1)
  endif()
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${test_UNPARSED_ARGUMENTS})
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
    PROPERTIES PROCESSORS ${test_PROCESSORS})
endfunction()

# Adds each subdirectory that has a CMakeLists.txt, of the optional argument or else of the calling directory.
function(twinrender_add_subdirectories)
  cmake_path(APPEND CMAKE_CURRENT_SOURCE_DIR ${ARGN} */CMakeLists.txt OUTPUT_VARIABLE pattern)
  file(GLOB list_files CONFIGURE_DEPENDS ${pattern})
  foreach(list_file ${list_files})
    cmake_path(GET list_file PARENT_PATH directory)
    add_subdirectory(${directory})
  endforeach()
endfunction()

# Builds the shared library twinrender::<name> from the remaining arguments. It exports only what <name>.map lists.
# For WebAssembly, it is static.
function(twinrender_add_shared_library name)
  set(target twinrender_${name}_shared)
  set(symbol_map ${CMAKE_CURRENT_SOURCE_DIR}/${name}.map)
  if(EMSCRIPTEN)
    add_library(${target} STATIC ${ARGN})
  else()
    add_library(${target} SHARED ${ARGN})
  endif()
  add_library(twinrender::${name} ALIAS ${target})
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_options(${target} PRIVATE LINKER:--version-script=${symbol_map},--as-needed,-z,noexecstack)
  set_target_properties(${target} PROPERTIES OUTPUT_NAME twinrender_${name} EXPORT_NAME ${name}
    VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${symbol_map})
endfunction()
