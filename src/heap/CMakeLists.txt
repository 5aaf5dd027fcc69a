# Replaces the allocator of the program that links it. A sanitizer has its own.
add_library(twinrender_heap INTERFACE)
add_library(twinrender::heap ALIAS twinrender_heap)
set_target_properties(twinrender_heap PROPERTIES EXPORT_NAME heap)
if(NOT TWINRENDER_SANITIZERS)
  include(GNUInstallDirs)
  find_library(jemalloc_library libjemalloc_pic.a REQUIRED)
  target_sources(twinrender_heap INTERFACE $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/huge_page_heap.cpp>
    $<INSTALL_INTERFACE:${CMAKE_INSTALL_DATADIR}/twinrender/huge_page_heap.cpp>)
  target_link_libraries(twinrender_heap INTERFACE $<BUILD_INTERFACE:${jemalloc_library}> $<INSTALL_INTERFACE:jemalloc>)
endif()
