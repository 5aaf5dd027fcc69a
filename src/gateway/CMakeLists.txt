twinrender_add_module(gateway twinrender_runtime PkgConfig::isal absl::strings)
