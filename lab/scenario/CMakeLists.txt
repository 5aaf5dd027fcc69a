twinrender_add_module(scenario twinrender_client ${csv_library} twinrender_config nlohmann_json::nlohmann_json absl::strings)
