# The tests are in browser/tests. Each call of test() there becomes one here.
if(TWINRENDER_SANITIZERS)
  return()
endif()
add_test(NAME browser.build COMMAND ${PROJECT_SOURCE_DIR}/scripts/build_browser.sh)
set_tests_properties(browser.build PROPERTIES TIMEOUT 1800 SKIP_RETURN_CODE 77 FIXTURES_SETUP wasm COST 2000)

file(GLOB paths CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/browser/tests/*.test.ts)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${paths})
foreach(path ${paths})
  cmake_path(GET path STEM suite)
  file(READ ${path} text)
  string(REGEX MATCHALL "\ntest\\(\"[a-z0-9_]+" calls "${text}")
  foreach(call ${calls})
    string(REGEX MATCH "[a-z0-9_]+$" name "${call}")
    add_test(NAME browser.Browser.${name}
      COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run_test.sh $<TARGET_FILE:twinrender> ${suite} ^${name}$)
    set_tests_properties(browser.Browser.${name} PROPERTIES
      TIMEOUT 900 PROCESSORS 2 SKIP_RETURN_CODE 77 FIXTURES_REQUIRED wasm)
  endforeach()
endforeach()
# These wait for completed handovers of pages or edges that need whole cores, so they have the machine to themselves.
foreach(name hands_over_200_times_with_loss hands_over_on_a_page_whose_thread_is_never_idle
    hands_over_an_emulated_headset_in_stereo_beside_a_phone plays_the_page_at_the_size_of_a_phone)
  set_tests_properties(browser.Browser.${name} PROPERTIES TIMEOUT 1800 RUN_SERIAL TRUE)
endforeach()
