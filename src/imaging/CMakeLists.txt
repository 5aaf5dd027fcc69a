# The sources are listed because the directory holds two libraries: a client must not link libpng.
add_library(twinrender_imaging STATIC codecs.cpp cosmetic_mask.cpp eyes.cpp plane_sums.cpp reprojection.cpp rotation.cpp
  similarity.cpp sparse_bytes.cpp tile_codec.cpp transition.cpp)
target_include_directories(twinrender_imaging PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(twinrender_imaging PRIVATE PkgConfig::lz4 hwy::hwy)
target_compile_definitions(twinrender_imaging PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
# Lets GCC vectorize the clamping of coordinates, which nearly halves the time of a frame.
set_source_files_properties(reprojection.cpp PROPERTIES COMPILE_OPTIONS -fno-trapping-math)

if(NOT TWINRENDER_CLIENT_ONLY)
  add_library(twinrender_pictures STATIC rgb_image.cpp)
  target_link_libraries(twinrender_pictures PUBLIC twinrender_imaging PRIVATE PNG::PNG)
endif()
