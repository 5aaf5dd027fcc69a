file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
add_library(twinrender_creatures STATIC ${sources})
target_include_directories(twinrender_creatures PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/games)
target_link_libraries(twinrender_creatures PRIVATE twinrender_video hwy::hwy)
target_compile_definitions(twinrender_creatures PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})

add_executable(twinrender main.cpp)
target_link_libraries(twinrender PRIVATE twinrender_program twinrender_creatures twinrender_heap)
