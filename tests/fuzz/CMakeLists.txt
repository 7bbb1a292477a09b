add_library(driftwell_fuzz_targets STATIC targets.cpp)
target_include_directories(driftwell_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(driftwell_fuzz_targets PUBLIC driftwell_cluster)

add_executable(mutation_test mutation_test.cpp ../sim/garble.cpp)
target_link_libraries(mutation_test PRIVATE driftwell_fuzz_targets GTest::gmock_main)
add_test(NAME mutation COMMAND mutation_test)

if(CMAKE_CXX_FLAGS_RELEASE MATCHES fuzzer-no-link)
  # Clang 14 does not finish optimising these unrolled kernels in ten minutes once they are full of checks.
  set_property(SOURCE ${PROJECT_SOURCE_DIR}/src/gravity/walk/walk.cpp DIRECTORY ${PROJECT_SOURCE_DIR} APPEND
               PROPERTY COMPILE_OPTIONS -fno-sanitize=all)
  add_executable(driftwell_fuzz libfuzzer.cpp)
  target_link_libraries(driftwell_fuzz PRIVATE driftwell_fuzz_targets -fsanitize=fuzzer)
endif()
