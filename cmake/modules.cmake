# driftwell_module(NAME USES libraries...) makes the library driftwell_NAME from src/NAME, and the test program
# NAME_test from the *_test.cpp files there. With ONLY_IN FOLDER, it takes those of src/FOLDER without its subfolders.
set(DRIFTWELL_WARNINGS -Wall -Wextra -Werror -Wno-missing-field-initializers
    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict -Wno-maybe-uninitialized>)  # GCC 12 raises both on correct code.

function(driftwell_module name)
  cmake_parse_arguments(arg "" ONLY_IN USES ${ARGN})
  if(arg_ONLY_IN)
    file(GLOB sources CONFIGURE_DEPENDS src/${arg_ONLY_IN}/*.cpp)
  else()
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cpp)
  endif()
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
    set(library driftwell_${name})
    if(arg_ONLY_IN)
      set(library $<LINK_LIBRARY:WHOLE_ARCHIVE,${library}>)
    endif()
    target_link_libraries(${name}_test PRIVATE ${library} GTest::gmock_main)
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()

# driftwell_layered_module(NAME LAYERS folders... USES libraries...) makes a module of each of these folders of src/NAME,
# and one of the files beside them. Each may use only those before it. A layer's test program links all of that layer and
# no later one, so a call upward does not link. The layer's include path hides the later headers behind an #error.
function(driftwell_layered_module name)
  cmake_parse_arguments(arg "" "" "LAYERS;USES" ${ARGN})
  file(GLOB_RECURSE later_headers CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src src/${name}/*.h)
  set(below ${arg_USES})
  foreach(layer IN LISTS arg_LAYERS)
    driftwell_module(${layer} ONLY_IN ${name}/${layer} USES ${below})
    set(below ${layer})

    set(fence ${PROJECT_BINARY_DIR}/fences/${layer})
    list(FILTER later_headers EXCLUDE REGEX "^${name}/${layer}/")
    foreach(header IN LISTS later_headers)
      file(CONFIGURE OUTPUT ${fence}/${header} CONTENT "#error ${name}/${layer} may not include ${header}\n")
    endforeach()
    target_include_directories(driftwell_${layer} BEFORE PRIVATE ${fence})
    target_include_directories(${layer}_test BEFORE PRIVATE ${fence})
  endforeach()
  driftwell_module(${name} ONLY_IN ${name} USES ${below})
endfunction()

# driftwell_long_test(tests...) marks tests that take over a minute. They start first, and `make check` leaves them out.
function(driftwell_long_test)
  set_tests_properties(${ARGN} PROPERTIES LABELS long COST 100)
endfunction()
