# The open bugs that a unit test shows. conftest.py explains this folder.
file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
add_executable(known_issues_test ${sources})
target_include_directories(known_issues_test PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(known_issues_test PRIVATE driftwell_platform driftwell_query GTest::gtest_main)
add_test(NAME known_issues COMMAND known_issues_test)
