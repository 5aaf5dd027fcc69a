# The client library links only twinrender_system.
set(system_sources address_text.cpp system_random.cpp)
add_library(twinrender_system STATIC ${system_sources})
target_link_libraries(twinrender_system PUBLIC twinrender_protocol)
if(TWINRENDER_CLIENT_ONLY)
  return()
endif()

add_library(twinrender_udp STATIC udp_socket.cpp)
target_link_libraries(twinrender_udp PUBLIC twinrender_system absl::flat_hash_map absl::function_ref)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp *.h)
list(REMOVE_ITEM sources ${system_sources} udp_socket.cpp)
add_library(twinrender_runtime STATIC ${sources})
set_target_properties(twinrender_runtime PROPERTIES LINKER_LANGUAGE CXX)
target_link_libraries(twinrender_runtime PUBLIC twinrender_udp OpenSSL::SSL Threads::Threads)
# FileDisk writes the logic tier's ByteRope.
target_link_libraries(twinrender_runtime INTERFACE $<LINK_ONLY:twinrender_logic>)
# Asio 1.22 detects aligned_alloc only if a standard header precedes its own. Without this, translation units disagree,
# and one frees with free() what another allocated with operator new.
target_compile_definitions(twinrender_runtime PUBLIC ASIO_HAS_STD_ALIGNED_ALLOC)
