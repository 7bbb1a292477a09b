add_library(driftwell_fuzz_targets STATIC targets.cpp)
target_include_directories(driftwell_fuzz_targets PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(driftwell_fuzz_targets PUBLIC driftwell_cluster)

add_executable(mutation_test mutation_test.cpp ../sim/garble.cpp)
target_link_libraries(mutation_test PRIVATE driftwell_fuzz_targets GTest::gmock_main)
add_test(NAME mutation COMMAND mutation_test)

if(CMAKE_CXX_FLAGS_RELEASE MATCHES fuzzer-no-link)
  # With every check in its unrolled kernels, Clang 14 does not finish this file in ten minutes.
  set_property(SOURCE ${PROJECT_SOURCE_DIR}/src/gravity/walk.cpp DIRECTORY ${PROJECT_SOURCE_DIR} APPEND
               PROPERTY COMPILE_OPTIONS -O1 -fno-sanitize=undefined,fuzzer-no-link)
  add_executable(driftwell_fuzz libfuzzer.cpp)
  target_link_libraries(driftwell_fuzz PRIVATE driftwell_fuzz_targets -fsanitize=fuzzer)
endif()
