twinrender_add_module(cli CLI11::CLI11 twinrender_protocol twinrender_scenario twinrender_loadgen)
target_compile_definitions(twinrender_cli PRIVATE TWINRENDER_VERSION="${PROJECT_VERSION}")
