twinrender_add_module(daemon twinrender_logic twinrender_edge twinrender_gateway twinrender_runtime twinrender_config
  twinrender_engine_process PkgConfig::httplib prometheus-cpp::core nlohmann_json::nlohmann_json absl::strings)
