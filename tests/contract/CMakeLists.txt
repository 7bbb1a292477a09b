# The same tests on real etcd and on the simulator's stand-in, and those that only real etcd can take.
file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(contract_test ${sources})
target_link_libraries(contract_test PRIVATE simulator driftwell_platform GTest::gmock_main)
add_test(NAME contract COMMAND contract_test)
