twinrender_add_test(video twinrender_video twinrender_creatures hwy::hwy)
target_compile_definitions(video_test PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
