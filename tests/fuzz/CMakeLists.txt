add_library(driftwell_fuzz_targets STATIC targets.cpp)
target_include_directories(driftwell_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(driftwell_fuzz_targets PUBLIC driftwell_cluster)

add_executable(mutation_test mutation_test.cpp ../sim/garble.cpp)
target_link_libraries(mutation_test PRIVATE driftwell_fuzz_targets GTest::gmock_main)
add_test(NAME mutation COMMAND mutation_test)

if(CMAKE_CXX_FLAGS_RELEASE MATCHES fuzzer-no-link)
  add_executable(driftwell_fuzz libfuzzer.cpp)
  target_link_libraries(driftwell_fuzz PRIVATE driftwell_fuzz_targets -fsanitize=fuzzer)
endif()
