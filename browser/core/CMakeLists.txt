# The WebAssembly module of the npm package. src/core.d.ts declares its interface.
add_executable(browser_core bindings.cpp)
target_link_libraries(browser_core PRIVATE twinrender::client twinrender_client twinrender_system embind)
target_link_options(browser_core PRIVATE --no-entry -sENVIRONMENT=web -sEXPORT_ES6 -sMODULARIZE -sDYNAMIC_EXECUTION=0
  -sFILESYSTEM=0 -sALLOW_MEMORY_GROWTH -sSTACK_SIZE=1MB)
set_target_properties(browser_core PROPERTIES OUTPUT_NAME core)
