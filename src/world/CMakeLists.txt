twinrender_add_module(world twinrender_protocol hwy::hwy absl::btree)
