# Builds the shared library twinrender::<name> from the remaining arguments. It exports only what <name>.map lists.
function(twinrender_add_shared_library name)
  set(target twinrender_${name}_shared)
  set(symbol_map ${CMAKE_CURRENT_SOURCE_DIR}/${name}.map)
  add_library(${target} SHARED ${ARGN})
  add_library(twinrender::${name} ALIAS ${target})
  target_include_directories(${target} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
  target_link_options(${target} PRIVATE LINKER:--version-script=${symbol_map},--as-needed,-z,noexecstack)
  set_target_properties(${target} PROPERTIES OUTPUT_NAME twinrender_${name} EXPORT_NAME ${name}
    VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR} LINK_DEPENDS ${symbol_map})
endfunction()

twinrender_add_shared_library(client c_api.cpp settings_conversion.cpp threaded_client.cpp)
target_link_libraries(twinrender_client_shared PRIVATE twinrender_client twinrender_udp Threads::Threads)

twinrender_add_shared_library(server $<TARGET_OBJECTS:twinrender_cli> $<TARGET_OBJECTS:twinrender_imaging>)
target_link_libraries(twinrender_server_shared PRIVATE twinrender_cli)
target_compile_features(twinrender_server_shared INTERFACE cxx_std_20)
