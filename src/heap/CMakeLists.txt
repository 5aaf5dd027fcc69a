# Replaces the allocator of the program that links it. A sanitizer has its own.
add_library(twinrender_heap INTERFACE)
if(NOT TWINRENDER_SANITIZERS)
  find_library(jemalloc_library libjemalloc_pic.a REQUIRED)
  target_sources(twinrender_heap INTERFACE huge_page_heap.cpp)
  target_link_libraries(twinrender_heap INTERFACE ${jemalloc_library})
endif()
