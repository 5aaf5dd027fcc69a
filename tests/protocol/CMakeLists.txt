twinrender_add_test(protocol twinrender_protocol absl::strings)
