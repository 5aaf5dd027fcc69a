# The sources are listed because the directory holds two libraries: a client must not link libpng and FreeType.
add_library(twinrender_imaging STATIC codecs.cpp similarity.cpp tile_codec.cpp transition.cpp)
target_include_directories(twinrender_imaging PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
target_link_libraries(twinrender_imaging PRIVATE PkgConfig::lz4 hwy::hwy)
target_compile_definitions(twinrender_imaging PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})

find_file(TWINRENDER_FONT_PATH DejaVuSans.ttf PATHS /usr/share/fonts/truetype/dejavu REQUIRED)
add_library(twinrender_pictures STATIC font.cpp handover_picture.cpp rgb_image.cpp)
target_compile_definitions(twinrender_pictures PRIVATE TWINRENDER_FONT_PATH="${TWINRENDER_FONT_PATH}")
target_link_libraries(twinrender_pictures PUBLIC twinrender_imaging PRIVATE PNG::PNG Freetype::Freetype fmt::fmt)
