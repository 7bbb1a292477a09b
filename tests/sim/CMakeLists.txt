file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(driftwell_sim ${sources})
target_include_directories(driftwell_sim PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(driftwell_sim PRIVATE driftwell_cluster)

# 2,000 seeds, in shards that CTest runs side by side.
foreach(shard RANGE 15)
  math(EXPR first "${shard} * 125 + 1")
  math(EXPR last "${first} + 124")
  add_test(NAME simulator_${first} COMMAND driftwell_sim --seeds ${first}..${last} --jobs 1)
endforeach()
add_test(NAME simulator_repeats COMMAND driftwell_sim --seeds 1..30 --jobs 1 --twice)
add_test(NAME simulator_garbled COMMAND driftwell_sim --seeds 1..200 --jobs 1 --garbled)
