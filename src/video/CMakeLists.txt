# OpenH264 is a target of its own, so that a build for a platform with a hardware decoder can replace it.
if(TWINRENDER_USE_OPENH264)
  file(GLOB h264_sources CONFIGURE_DEPENDS h264/*.cpp)
  add_library(twinrender_h264 STATIC ${h264_sources})
  target_link_libraries(twinrender_h264 PRIVATE PkgConfig::openh264)
else()
  add_library(twinrender_h264 STATIC no_h264/h264_codec.cpp)
endif()
target_link_libraries(twinrender_h264 PUBLIC twinrender_imaging)

file(GLOB sources CONFIGURE_DEPENDS *.cpp inter/*.cpp signature/*.cpp)
add_library(twinrender_video STATIC ${sources})
target_link_libraries(twinrender_video PUBLIC twinrender_imaging PRIVATE fmt::fmt twinrender_h264 hwy::hwy PkgConfig::isal)
target_compile_definitions(twinrender_video PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
