add_executable(step_counts step_counts.cpp)
target_link_libraries(step_counts PRIVATE driftwell_dynamics)

set(check_counts ${CMAKE_CURRENT_SOURCE_DIR}/counts.py ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
add_test(NAME simulator_counts COMMAND ${check_counts})
add_custom_target(counts COMMAND ${check_counts} USES_TERMINAL)
add_custom_target(record_counts COMMAND ${check_counts} --record USES_TERMINAL)
foreach(target IN ITEMS counts record_counts)
  add_dependencies(${target} step_counts driftwell_sim driftwell_day)
endforeach()

add_executable(pin_counts pin_counts.cpp)
target_link_libraries(pin_counts PRIVATE driftwell_cluster)
if(NOT CMAKE_CXX_FLAGS_RELEASE MATCHES sanitize) # valgrind cannot run such a program.
  add_test(NAME pin_counts COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/pin_counts.py $<TARGET_FILE:pin_counts>)
endif()
