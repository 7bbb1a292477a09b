# The network of the local working day. It is never packaged.
add_library(forwarder STATIC network.cpp packet.cpp)
target_include_directories(forwarder PUBLIC ..)
target_link_libraries(forwarder PUBLIC driftwell_base Boost::headers)

add_executable(day_forwarder main.cpp)
target_link_libraries(day_forwarder PRIVATE forwarder nlohmann_json::nlohmann_json)

add_executable(forwarder_test network_test.cpp)
target_link_libraries(forwarder_test PRIVATE forwarder GTest::gmock_main)
add_test(NAME forwarder COMMAND forwarder_test)
