find_library(TWINRENDER_YUV_LIBRARY yuv REQUIRED)
twinrender_add_test(imaging twinrender_pictures hwy::hwy PNG::PNG ${TWINRENDER_YUV_LIBRARY})
target_compile_definitions(imaging_test PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
