# The tests are in browser/tests. Each call of test() there becomes one here.
if(TWINRENDER_SANITIZERS)
  return()
endif()
add_test(NAME browser.build COMMAND ${PROJECT_SOURCE_DIR}/scripts/build_browser.sh)
set_tests_properties(browser.build PROPERTIES TIMEOUT 1800 SKIP_RETURN_CODE 77 FIXTURES_SETUP wasm COST 2000)

add_executable(slowed_node slowed_node.cpp)
target_link_libraries(slowed_node PRIVATE twinrender_program twinrender_creatures)
# These need handovers, which a host with much stolen time does not allow in real time. So the clocks of their nodes,
# links and pages run slower. See journal/browser-tests-on-slow-hosts.md.
set(handover_names rotates_certificates_during_play hands_over_200_times_with_loss
  hands_over_on_a_page_whose_thread_is_never_idle leaves_a_draining_edge_on_a_long_path
  hands_over_an_emulated_headset_in_stereo_beside_a_phone plays_the_page_at_the_size_of_a_phone)
set(slowed_names ${handover_names} builds_no_standing_queue_at_2500_kbit_per_s)

file(GLOB paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/browser/tests/*.test.ts)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
foreach(path ${paths})
  cmake_path(GET path STEM suite)
  file(READ ${path} text)
  string(REGEX MATCHALL "\ntest\\(\"[a-z0-9_]+" calls "${text}")
  foreach(call ${calls})
    string(REGEX MATCH "[a-z0-9_]+$" name "${call}")
    if(name IN_LIST slowed_names)
      set(program slowed_node)
      set(properties TIMEOUT 2700 ENVIRONMENT TWINRENDER_SLOWDOWN_FACTOR=4)
    else()
      set(program twinrender)
      set(properties TIMEOUT 900)
    endif()
    # Each frame passes through a dozen threads, whose wake-ups other tests would delay.
    if(name IN_LIST handover_names OR suite STREQUAL "recovery")
      list(APPEND properties RUN_SERIAL TRUE)
    endif()
    add_test(NAME browser.Browser.${name}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_test.sh $<TARGET_FILE:${program}> ${suite} ^${name}$)
    set_tests_properties(browser.Browser.${name} PROPERTIES
      ${properties} PROCESSORS 2 SKIP_RETURN_CODE 77 FIXTURES_REQUIRED wasm)
  endforeach()
endforeach()
