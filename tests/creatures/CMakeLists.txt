twinrender_add_test(creatures twinrender_creatures twinrender_imaging hwy::hwy)
target_compile_definitions(creatures_test PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})

add_executable(write_frames determinism/write_frames.cpp)
target_include_directories(write_frames PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(write_frames PRIVATE twinrender_creatures)
foreach(compiler g++ clang++-19)
  foreach(level O0 O3)
    add_test(NAME creatures.Determinism.${compiler}_${level}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/determinism/compare_build.sh $<TARGET_FILE:write_frames> ${compiler} -${level})
  endforeach()
endforeach()
