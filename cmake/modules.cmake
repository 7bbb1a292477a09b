# driftwell_module(NAME USES libraries...) makes the library driftwell_NAME from src/NAME, and the test program
# NAME_test from the *_test.cpp files there.
set(DRIFTWELL_WARNINGS -Wall -Wextra -Werror -Wno-missing-field-initializers
    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized>)  # GCC 12 raises both on correct code.

function(driftwell_module name)
  cmake_parse_arguments(arg "" "" USES ${ARGN})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  add_library(driftwell_${name} STATIC ${sources})
  target_include_directories(driftwell_${name} PUBLIC src)
  target_compile_options(driftwell_${name} PUBLIC ${DRIFTWELL_WARNINGS})
  foreach(used IN LISTS arg_USES)
    if(TARGET driftwell_${used})
      set(used driftwell_${used})
    endif()
    target_link_libraries(driftwell_${name} PUBLIC ${used})
  endforeach()

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test PRIVATE driftwell_${name} GTest::gmock_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# driftwell_long_test(tests...) marks tests that take over a minute. They start first, and `make check` leaves them out.
function(driftwell_long_test)
  set_tests_properties(${ARGN} PROPERTIES LABELS long COST 100)
endfunction()
