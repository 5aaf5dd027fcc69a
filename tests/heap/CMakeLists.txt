if(NOT TWINRENDER_SANITIZERS)
  twinrender_add_test(heap twinrender_runtime twinrender_heap)
endif()
