# The sources are listed because the directory holds two libraries: a client must not link libpng and FreeType.
add_library(twinrender_imaging STATIC codecs.cpp similarity.cpp transition.cpp)
target_include_directories(twinrender_imaging PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(twinrender_imaging PRIVATE PkgConfig::lz4 hwy::hwy)
