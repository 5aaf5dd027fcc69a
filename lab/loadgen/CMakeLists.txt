twinrender_add_module(loadgen twinrender_client twinrender_scenario twinrender_history twinrender_udp twinrender_pictures
  nlohmann_json::nlohmann_json absl::strings Threads::Threads)
