twinrender_add_module(world twinrender_protocol hwy::hwy absl::btree)
target_compile_definitions(twinrender_world PRIVATE ${TWINRENDER_HIGHWAY_DEFINITIONS})
