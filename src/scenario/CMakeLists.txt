twinrender_add_module(scenario twinrender_client ${csv_library} tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json absl::strings)
