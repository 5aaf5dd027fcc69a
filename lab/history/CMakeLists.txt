twinrender_add_module(history twinrender_scenario ZLIB::ZLIB nlohmann_json::nlohmann_json absl::strings)
